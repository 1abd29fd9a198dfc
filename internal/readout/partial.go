package readout

import (
	"encoding/binary"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/proto/wire"
)

// partial gathers the answer to a grant for scattered events, or for some of the readout's boards.
type partial struct {
	index  []uint32
	data   []byte
	record []byte // one that lay in several pieces
}

// add copies in what the grant wants of some records, which lie end to end in data.
func (p *partial) add(g *wire.Grant, index []uint32, data [][]byte) {
	for _, entry := range index {
		var record []byte
		if record, data = p.next(data, wire.RecordBytes(entry)); len(record) > 0 {
			if g.Boards > 0 {
				record = narrow(record, g.FirstBoard, g.FirstBoard+g.Boards)
			}
			entry, p.data = uint32(len(record)), append(p.data, record...)
		}
		p.index = append(p.index, entry)
	}
}

// next takes so many bytes from the front of data.
func (p *partial) next(data [][]byte, bytes int) (record []byte, rest [][]byte) {
	p.record = p.record[:0]
	for ; bytes > 0 && len(data[0]) < bytes; data = data[1:] {
		p.record, bytes = append(p.record, data[0]...), bytes-len(data[0])
	}
	if bytes == 0 {
		return p.record, data
	}
	record, data[0] = data[0][:bytes], data[0][bytes:]
	if len(p.record) > 0 {
		p.record = append(p.record, record...)
		record = p.record
	}
	return record, data
}

// narrow is the fragments of the boards from first up to end. If the record is not a plain
// row of fragments in board order it is all of it, and the builder makes of that what it would have.
func narrow(record []byte, first, end int) []byte {
	from, to, last := 0, 0, -1
	for at := 0; at < len(record); {
		if len(record)-at < event.MinFragmentBytes || record[at] != event.Magic {
			return record
		}
		board, length := int(binary.LittleEndian.Uint16(record[at+2:])), int(binary.LittleEndian.Uint32(record[at+4:]))
		if board <= last || length < event.MinFragmentBytes || length > len(record)-at {
			return record
		}
		if at, last = at+length, board; board < first {
			from = at
		}
		if board < end {
			to = at
		}
	}
	return record[from:to]
}
