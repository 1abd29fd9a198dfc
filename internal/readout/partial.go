package readout

import (
	"encoding/binary"
	"slices"
	"sync"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/proto/wire"
)

// partial gathers the answer to a grant for some of the readout's boards.
type partial struct {
	index []uint32
	data  []byte
	joiner
}

// partials are shared by all senders, which use one only within a turn. Such grants come when the site is short, and it
// cannot then afford to fault in fresh memory for every connection of every readout.
var partials = sync.Pool{New: func() any { return new(partial) }}

// joiner takes records from memory that is cut into pieces at no particular places.
type joiner struct {
	joined []byte // the records that lay in several pieces
}

// lanes is how many records are cut down at once. Each fragment's head tells where the next begins, so one record's
// walk waits for memory at every step, and the waits of several overlap (journal/one-model.md).
const lanes = 16

// add copies in what the grant wants of some records, which lie end to end in data. It may stop once it has the
// most bytes that the grant allows.
func (p *partial) add(g *wire.Grant, index []uint32, data [][]byte) {
	for group := range slices.Chunk(index, lanes) {
		if g.MaxBytes > 0 && len(p.data) >= g.MaxBytes {
			return
		}
		var records [lanes][]byte
		p.joined = p.joined[:0]
		for i, entry := range group {
			records[i], data = p.next(data, wire.RecordBytes(entry))
		}
		narrow(&records, g.FirstBoard, g.FirstBoard+g.Boards)
		for i, entry := range group {
			if wire.RecordBytes(entry) > 0 {
				entry, p.data = uint32(len(records[i])), append(p.data, records[i]...)
			}
			p.index = append(p.index, entry)
		}
	}
}

// next cuts a record of the given length from the front of data.
func (p *joiner) next(data [][]byte, bytes int) (record []byte, rest [][]byte) {
	start := len(p.joined)
	for ; bytes > 0 && len(data[0]) < bytes; data = data[1:] {
		p.joined, bytes = append(p.joined, data[0]...), bytes-len(data[0])
	}
	if bytes == 0 {
		return p.joined[start:], data
	}
	record, data[0] = data[0][:bytes], data[0][bytes:]
	if len(p.joined) > start {
		p.joined = append(p.joined, record...)
		record = p.joined[start:]
	}
	return record, data
}

// narrow cuts each record down to the fragments of the boards from first up to end. A record that is not
// a plain row of fragments in board order is left whole, and the builder makes of it what it would have.
func narrow(records *[lanes][]byte, first, end int) {
	var walks [lanes]struct{ at, from, to, nextBoard int }
	for walking := true; walking; {
		walking = false
		for i := range walks {
			w, record := &walks[i], records[i]
			if w.at == len(record) {
				continue
			}
			var board, length int
			if len(record)-w.at >= event.MinFragmentBytes && record[w.at] == event.Magic {
				board, length = int(binary.LittleEndian.Uint16(record[w.at+2:])), int(binary.LittleEndian.Uint32(record[w.at+4:]))
			}
			if board < w.nextBoard || length < event.MinFragmentBytes || length > len(record)-w.at {
				w.at, w.from, w.to = len(record), 0, len(record)
				continue
			}
			if w.at, w.nextBoard, walking = w.at+length, board+1, true; board < first {
				w.from = w.at
			}
			if board < end {
				w.to = w.at
			}
		}
	}
	for i, w := range walks {
		records[i] = records[i][w.from:w.to]
	}
}
