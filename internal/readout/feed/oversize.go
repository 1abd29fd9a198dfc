package feed

import (
	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/board"
	"valmont.example/kestrel/internal/format/parcel"
)

// readOversize reads a packet of one event that is too large. It takes the event if that fits without the masked boards,
// and otherwise makes it dead time. It may leave the end of the data unread.
func (st *stream) readOversize(p board.Packet) (err error) {
	in, bytes := st.session.in, int(p.Offsets[1])
	var record []byte
	head, unread := make([]byte, event.HeadBytes), in.unread
	read := func(at int, room []byte) {
		if err == nil {
			err = in.skipData(at - (unread - in.unread))
		}
		if err == nil {
			err = in.readData(room)
		}
	}
	headAt := func(at int) []byte {
		clear(head)
		read(at, head)
		return head
	}
	fits := board.Sift(bytes, st.Fill.MaskedAt(p.First).Has, headAt, func(from, to int) {
		rest := to - from - len(head)
		record = append(append(record, head...), make([]byte, rest)...)
		read(to-rest, record[len(record)-rest:])
	})
	if err != nil {
		return err
	} else if !fits {
		st.Oversize(p.First, bytes)
		return nil
	}
	p.Offsets = []uint32{0, uint32(len(record))}
	return st.readPart(p, func(room []byte) error { copy(room, record); return nil })
}

// siftInPlace moves the fragments of the boards that are not masked to the start of data, and returns their length. If
// they do not fit in an event, it returns 0, and data is spoiled.
func siftInPlace(data []byte, masked parcel.Set) (bytes int, fits bool) {
	if !board.Sift(len(data), masked.Has, func(at int) []byte { return data[at:] }, func(from, to int) { bytes += copy(data[bytes:], data[from:to]) }) {
		return 0, false
	}
	return bytes, true
}
