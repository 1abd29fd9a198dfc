package feed

import (
	"bufio"
	"encoding/binary"
	"io"
	"slices"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/proto/board"
)

var le = binary.LittleEndian

// message is one message from a feeder. Its data is valid until the next is read.
type message struct {
	kind   uint32
	run    uint64
	id     uint64
	beamNs int64
	// data is a fragment message's fragments, or the first board.PacketHeadBytes of
	// a packet, whose other bytes are still to be read.
	data  []byte
	bytes int // of a packet
}

type decoder struct {
	in      *bufio.Reader
	version uint32
	body    []byte
}

// readBufferBytes is by version. Packets go straight to their place, past a small buffer.
var readBufferBytes = map[uint32]int{1: 256 << 10, 2: 4 << 10}

// helloBytes is all of a hello of version 1, and the start of any other.
const helloBytes = board.HeaderBytes + 8

// newDecoder reads a hello, given its first helloBytes.
func newDecoder(start []byte, r io.Reader) (d *decoder, h board.Hello, err error) {
	kind, size := board.Header(start)
	version := le.Uint32(start[12:])
	switch {
	case kind != board.KindHello || string(start[8:12]) != board.Magic:
		return nil, h, board.Refuse(board.CodeMalformed, "the first message must be a hello, but the bytes were %x", start)
	case version == 0 || version > board.Version:
		return nil, h, board.Refuse(board.CodeVersion, "board protocol version %d: this readout speaks 1 to %d", version, board.Version)
	case size != 8+binary.Size(h)*int(version-1):
		return nil, h, board.Refuse(board.CodeMalformed, "a hello of version %d cannot have a body of %d bytes", version, size)
	case version == 1:
		h.Lanes = 1
	default:
		err = binary.Read(r, le, &h)
	}
	return &decoder{in: bufio.NewReaderSize(r, readBufferBytes[version]), version: version}, h, err
}

// read returns the next n bytes, without a copy if they fit in the buffer.
func (d *decoder) read(n int) ([]byte, error) {
	if n > d.in.Size() {
		d.body = slices.Grow(d.body[:0], n)[:n]
		_, err := io.ReadFull(d.in, d.body)
		return d.body, err
	}
	data, err := d.in.Peek(n)
	if err == nil {
		_, err = d.in.Discard(n)
	}
	return data, err
}

func (d *decoder) next() (m message, err error) {
	header, err := d.in.Peek(board.HeaderBytes)
	if err != nil {
		return m, err
	}
	kind, size := board.Header(header)
	if err := d.checkHeader(kind, size); err != nil {
		return m, err
	}
	if m.kind, m.bytes = kind, board.HeaderBytes+size; kind == board.KindPacket {
		m.data, err = d.read(board.PacketHeadBytes)
		return m, err
	}
	body, err := d.read(m.bytes)
	if err != nil {
		return m, err
	}
	if body = body[board.HeaderBytes:]; kind == board.KindFragment {
		m.id, m.data = le.Uint64(body), body[8:]
	} else if m.beamNs, m.id = int64(le.Uint64(body)), le.Uint64(body[8:]); d.version > 1 {
		m.run = le.Uint64(body[16:])
	}
	if m.id > board.MaxID || m.beamNs < 0 {
		return m, board.Refuse(board.CodeLimit, "ID %d, beam time %d ns: both must be below 2^63", m.id, uint64(m.beamNs))
	}
	return m, nil
}

func (d *decoder) checkHeader(kind uint32, size int) error {
	switch markBytes := 8 + 8*int(d.version); {
	case kind == board.KindPacket && d.version > 1:
		return board.CheckPacketBytes(board.HeaderBytes + size)
	case kind == board.KindMark || kind == board.KindEnd:
		if size != markBytes {
			return board.Refuse(board.CodeMalformed, "a mark's body has %d bytes, not %d", markBytes, size)
		}
	case kind != board.KindFragment || d.version > 1:
		return board.Refuse(board.CodeMalformed, "a feeder cannot send message kind %d here", kind)
	case size < 16 || size%8 != 0:
		return board.Refuse(board.CodeMalformed, "a fragment message's body has %d bytes: it must be a multiple of 8, and at least 16", size)
	case size-8 > event.MaxEventBytes:
		return board.Refuse(board.CodeLimit, "a fragment message has %d bytes of fragments: an event may have %d", size-8, event.MaxEventBytes)
	}
	return nil
}
