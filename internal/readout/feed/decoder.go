package feed

import (
	"bufio"
	"encoding/binary"
	"io"
	"slices"

	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/readout/feed/merge"
)

var le = binary.LittleEndian

// decoder reads a connection's messages. After a message whose length cannot be trusted, it searches for the start of
// the next.
type decoder struct {
	in   *bufio.Reader
	body []byte
	// unread is the number of bytes left of the last message. astray means that the message's end is not known.
	unread int
	astray bool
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

// readData reads the next part of a packet's data into room.
func (d *decoder) readData(room []byte) error {
	d.unread -= len(room)
	_, err := io.ReadFull(d.in, room)
	return err
}

// skipData passes over some of a packet's data.
func (d *decoder) skipData(n int) error {
	d.unread -= n
	_, err := d.in.Discard(n)
	return err
}

// next returns the next message's header. If the last one's end is not known, it passes over bytes until a message begins.
func (d *decoder) next(begins func(kind uint32, bodyBytes int) (bool, error)) (kind uint32, bodyBytes int, err error) {
	for err = d.skipData(d.unread); err == nil; _, err = d.in.Discard(1) {
		header, err := d.in.Peek(board.HeaderBytes)
		if err != nil {
			return 0, 0, err
		}
		kind, bodyBytes = board.Header(header)
		found := !d.astray
		if !found {
			found, err = begins(kind, bodyBytes)
		}
		if found || err != nil {
			d.astray = true // until the message has been framed
			return kind, bodyBytes, err
		}
	}
	return 0, 0, err
}

// readBody reads a message's header and the first n bytes of its body, which are valid until the next read.
func (d *decoder) readBody(n, bodyBytes int) ([]byte, error) {
	message, err := d.read(board.HeaderBytes + n)
	if err != nil {
		return nil, err
	}
	d.unread, d.astray = bodyBytes-n, false
	return message[board.HeaderBytes:], nil
}

// readPacket reads a packet up to its data. The length is believed only once the index agrees with it.
func (d *decoder) readPacket(bytes int) (p board.Packet, err error) {
	head, err := d.in.Peek(min(bytes, board.PacketHeadBytes))
	if err == nil {
		p.PacketHead, err = board.ParsePacketHead(head, bytes)
	}
	if err != nil {
		return p, err
	}
	front, err := d.read(board.PacketBytes(int(p.Len()), 0))
	if err == nil {
		p.Offsets, err = p.ParseIndex(front[board.PacketHeadBytes:], bytes, nil)
	}
	if err == nil {
		d.unread, d.astray = bytes-len(front), false
	}
	return p, err
}

func isMark(kind uint32) bool { return kind == board.KindMark || kind == board.KindEnd }

// readMark reads a message that must be a mark with a body of want bytes, and returns what follows its ID.
func (d *decoder) readMark(kind uint32, bodyBytes, want int) (m merge.Mark, rest []byte, err error) {
	switch {
	case !isMark(kind):
		return m, nil, board.Refuse(board.CodeMalformed, "a feeder cannot send message kind %d here", kind)
	case bodyBytes != want:
		return m, nil, board.Refuse(board.CodeMalformed, "a mark's body has %d bytes, not %d", want, bodyBytes)
	}
	body, err := d.readBody(want, want)
	if err != nil {
		return m, nil, err
	}
	m = merge.Mark{BeamNs: int64(le.Uint64(body)), ID: le.Uint64(body[8:]), End: kind == board.KindEnd}
	return m, body[16:], checkRange(m.ID, m.BeamNs)
}

func checkRange(id uint64, beamNs int64) error {
	if id > board.MaxID || beamNs < 0 {
		return board.Refuse(board.CodeLimit, "ID %d, beam time %d ns: both must be below 2^63", id, uint64(beamNs))
	}
	return nil
}
