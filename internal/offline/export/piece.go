package export

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"valmont.example/kestrel/internal/format/parcel"
)

const (
	// pieceBytes is about the size of a piece. It is put together in a core's cache.
	pieceBytes = 1 << 20
	// Summaries are encoded a column at a time, in batches that end at batchRows, or once their lists have batchBytes.
	batchRows, batchBytes = 64, 64 << 10
)

// piece is some consecutive rows, turned into columns. Each block's reader makes its own, so
// the one goroutine that writes a joined file has only to pass the bytes on.
type piece struct {
	rows    int
	columns []values
	bytes   int64
}

// values is one column's part of a piece.
type values struct {
	data []byte  // as ROOT stores it: numbers are big-endian, and a text follows its length in one byte
	ends []int32 // where each row ends in data, if rows can differ in size
}

// add appends the values of later rows.
func (v *values) add(later values) {
	for _, end := range later.ends {
		v.ends = append(v.ends, int32(len(v.data))+end)
	}
	v.data = append(v.data, later.data...)
}

var draftPieces = sync.Pool{New: func() any { return new(piece) }}

// piecesOf clears each row from the list once it is in a piece, so that a block is not in memory twice.
func piecesOf(columns []column, rows []*row) (pieces []*piece) {
	draft := draftPieces.Get().(*piece)
	defer draftPieces.Put(draft)
	draft.columns = slices.Grow(draft.columns[:0], len(columns))[:len(columns)]
	kinds, known := kinds{}, make([][][]byte, 0, batchRows)
	for len(rows) > 0 {
		known = kinds.ofBatch(known[:0], columns, rows)
		batch := rows[:max(len(known), 1)]
		for i := range columns {
			v := &draft.columns[i]
			before := len(v.data)
			if len(known) > 0 && columns[i].ofKind {
				v.addKnown(&columns[i], known, i)
			} else if columns[i].encode == nil {
				v.addCandidates(&columns[i], batch)
			} else {
				v.addRows(&columns[i], batch)
			}
			draft.bytes += int64(len(v.data) - before)
		}
		clear(batch)
		if rows, draft.rows = rows[len(batch):], draft.rows+len(batch); draft.bytes >= pieceBytes || len(rows) == 0 {
			pieces = append(pieces, draft.cut())
		}
	}
	return pieces
}

func (v *values) addRows(c *column, rows []*row) {
	data, varies := v.data, c.varies()
	for _, r := range rows {
		if data = c.encode(data, r); varies {
			v.ends = append(v.ends, int32(len(data)))
		}
	}
	v.data = data
}

// addCandidates is addRows for a column of an algorithm's table. It gives NaN if a row's version of the algorithm lacks
// the column.
func (v *values) addCandidates(c *column, rows []*row) {
	var m *indexedMenu
	data, ends, place, field := v.data, v.ends, -1, -1
	for _, r := range rows {
		if r.menu != m {
			if m, place = r.menu, r.placeOf(c.algorithm); place >= 0 {
				field = slices.Index(m.Algorithms[place].Columns, c.field)
			}
		}
		if place >= 0 && place < len(r.found) {
			f := &r.found[place]
			switch size := f.rows * valueBytes; {
			case field < 0:
				for range f.rows {
					data = appendValue(data, math.NaN())
				}
			case f.rows == 1: // a copy of a fixed size needs no call
				data = binary.NativeEndian.AppendUint64(data, binary.NativeEndian.Uint64(f.values[field*size:]))
			default:
				data = append(data, f.values[field*size:][:size]...)
			}
		}
		ends = append(ends, int32(len(data)))
	}
	v.data, v.ends = data, ends
}

// addKnown is addRows for rows whose values are known. c is the column at that place among each row's.
func (v *values) addKnown(c *column, known [][][]byte, place int) {
	data, varies := v.data, c.varies()
	for _, row := range known {
		switch value := row[place]; len(value) { // a copy of a fixed size needs no call
		case 1:
			data = append(data, value[0])
		case 4:
			data = binary.NativeEndian.AppendUint32(data, binary.NativeEndian.Uint32(value))
		case 8:
			data = binary.NativeEndian.AppendUint64(data, binary.NativeEndian.Uint64(value))
		default:
			data = append(data, value...)
		}
		if varies {
			v.ends = append(v.ends, int32(len(data)))
		}
	}
	v.data = data
}

// kinds remembers the values of the columns that are ofKind. Summaries have few kinds, and little else to encode.
type kinds map[kind][][]byte

type kind struct {
	sheet *parcel.Sheet
	parcel.Outcome
}

// ofBatch appends the values of the first rows, as many as are encoded together. It appends none if the first row's
// are not remembered.
func (all kinds) ofBatch(known [][][]byte, columns []column, rows []*row) [][][]byte {
	for n, bytes := 0, 0; n < min(len(rows), batchRows) && bytes < batchBytes; n++ {
		var values [][]byte
		if n > 0 && rows[n].sheet == rows[n-1].sheet && rows[n].Outcome == rows[n-1].Outcome {
			values = known[len(known)-1]
		} else if values = all.valuesOf(columns, rows[n]); values == nil {
			break
		}
		known, bytes = append(known, values), bytes+rows[n].listBytes()
	}
	return known
}

// valuesOf returns those values by column, or nil if they are not remembered.
func (all kinds) valuesOf(columns []column, r *row) [][]byte {
	const mostKinds = 256
	if r == nil || r.Summaries.Empty() || r.Reason == parcel.Incomplete {
		return nil
	}
	known := all[kind{r.sheet, r.Outcome}]
	if known == nil && len(all) < mostKinds {
		known = make([][]byte, len(columns))
		for i := range columns {
			if columns[i].ofKind {
				known[i] = columns[i].encode(nil, r)
			}
		}
		all[kind{r.sheet, r.Outcome}] = known
	}
	return known
}

// cut moves a draft's rows to a piece with no spare memory.
func (p *piece) cut() *piece {
	out, memory := &piece{p.rows, make([]values, len(p.columns)), p.bytes}, make([]byte, 0, p.bytes)
	for i := range p.columns {
		v := &p.columns[i]
		memory = append(memory, v.data...)
		out.columns[i] = values{memory[len(memory)-len(v.data):], slices.Clone(v.ends)}
		v.data, v.ends = v.data[:0], v.ends[:0]
	}
	p.rows, p.bytes = 0, 0
	return out
}
