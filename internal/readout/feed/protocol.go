package feed

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"valmont.example/kestrel/event"
)

// The board protocol, which docs/formats/board-protocol.md gives in full. After
// the link's handshake each message is, little endian:
//
//	| kind u32 | body bytes u32 | body |
const (
	protocolMagic   = "KBRD"
	protocolVersion = 1
	headerBytes     = 8

	// From the feeder.
	kindHello    = 1 // magic, version u32
	kindFragment = 2 // event ID u64, fragments
	kindMark     = 3 // beam time u64, next ID u64
	kindEnd      = 4 // as a mark

	// From the readout.
	kindWelcome = 101
	kindStatus  = 102
	kindError   = 103 // code u32, text
)

// The limits that a feeder must keep.
const (
	// maxPendingBytes bounds the fragment messages that no mark has covered yet.
	maxPendingBytes = 256 << 20
	// maxMarkEvents bounds the events that one mark covers, lost ones aside.
	maxMarkEvents = 1 << 22
	// maxIDJump bounds how far any ID may lie beyond the last mark.
	maxIDJump = 1 << 32
	// maxID leaves IDs room to be added to, and fits a signed integer.
	maxID = 1<<63 - 1
)

// errorCode tells a feeder's program what the text tells its author.
type errorCode uint32

const (
	codeNoRun    errorCode = 1 + iota // try again later
	codeReplaced                      // by a newer connection
	codeVersion
	codeMalformed
	codeOrder
	codeLimit
)

// refusal is an error that is sent to the feeder, and ends its connection.
type refusal struct {
	code errorCode
	text string
}

func (r *refusal) Error() string { return r.text }

func refuse(code errorCode, format string, args ...any) error {
	return &refusal{code, fmt.Sprintf(format, args...)}
}

var le = binary.LittleEndian

// message is one message from a feeder. Its data is valid until the next is read.
type message struct {
	kind   uint32
	id     uint64
	beamNs int64
	data   []byte
}

type decoder struct {
	in   *bufio.Reader
	body []byte
}

func newDecoder(r io.Reader) *decoder { return &decoder{in: bufio.NewReaderSize(r, 256<<10)} }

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

func (d *decoder) hello() error {
	data, err := d.read(headerBytes + 8)
	switch {
	case err != nil:
		return err
	case le.Uint32(data) != kindHello || le.Uint32(data[4:]) != 8 || string(data[8:12]) != protocolMagic:
		return refuse(codeMalformed, "the first message must be a hello, but the bytes were %x", data)
	case le.Uint32(data[12:]) != protocolVersion:
		return refuse(codeVersion, "board protocol version %d: this readout speaks %d", le.Uint32(data[12:]), protocolVersion)
	}
	return nil
}

func (d *decoder) next() (m message, err error) {
	header, err := d.read(headerBytes)
	if err != nil {
		return m, err
	}
	kind, size := le.Uint32(header), int64(le.Uint32(header[4:]))
	if err := checkHeader(kind, size); err != nil {
		return m, err
	}
	body, err := d.read(int(size))
	if err != nil {
		return m, err
	}
	m = message{kind: kind, id: le.Uint64(body), data: body[8:]}
	if kind != kindFragment {
		m = message{kind: kind, beamNs: int64(le.Uint64(body)), id: le.Uint64(body[8:])}
	}
	if m.id > maxID || m.beamNs < 0 {
		return m, refuse(codeLimit, "ID %d, beam time %d ns: both must be below 2^63", m.id, uint64(m.beamNs))
	}
	return m, nil
}

func checkHeader(kind uint32, size int64) error {
	switch {
	case kind != kindFragment && kind != kindMark && kind != kindEnd:
		return refuse(codeMalformed, "a feeder cannot send message kind %d here", kind)
	case kind != kindFragment && size != 16:
		return refuse(codeMalformed, "a mark's body has 16 bytes, not %d", size)
	case size < 16 || size%8 != 0:
		return refuse(codeMalformed, "a fragment message's body has %d bytes: it must be a multiple of 8, and at least 16", size)
	case size-8 > event.MaxEventBytes:
		return refuse(codeLimit, "a fragment message has %d bytes of fragments: an event may have %d", size-8, event.MaxEventBytes)
	}
	return nil
}

// welcome is what does not change in a run.
type welcome struct {
	Magic              [4]byte
	Version, Run       uint32
	FirstBoard, Boards uint16
	StartUnixNs        int64
	BlockNs            int64
}

// status is how far the readout has come.
type status struct {
	NextBlock     uint64 // the first whose boundary has had no mark
	TakenNs       int64
	TakenID       uint64
	ReleasedBelow uint64
	StopBlock     uint64
	Ended         uint64
}

// encode makes a message of fields that have fixed sizes.
func encode(kind uint32, fields ...any) []byte {
	out := le.AppendUint64(nil, uint64(kind))
	for _, field := range fields {
		var err error
		if out, err = binary.Append(out, le, field); err != nil {
			panic(err)
		}
	}
	le.PutUint32(out[4:], uint32(len(out)-headerBytes))
	return out
}
