package export

import (
	"slices"
	"sync"

	"valmont.example/kestrel/internal/format/parcel"
)

// pieceBytes is about the size of a piece. It is put together in a core's cache.
const pieceBytes = 1 << 20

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
	kinds := kinds{}
	for n, r := range rows {
		known := kinds.valuesOf(columns, r)
		for i := range columns {
			v := &draft.columns[i]
			before := len(v.data)
			if known != nil && columns[i].ofKind {
				v.data = append(v.data, known[i]...)
			} else if v.data = columns[i].encode(v.data, r); columns[i].varies() {
				v.ends = append(v.ends, int32(len(v.data)))
			}
			draft.bytes += int64(len(v.data) - before)
		}
		if rows[n], draft.rows = nil, draft.rows+1; draft.bytes >= pieceBytes || n == len(rows)-1 {
			pieces = append(pieces, draft.cut())
		}
	}
	return pieces
}

// kinds remembers the values of the columns that are ofKind. Summaries have few kinds, and little else to encode.
type kinds map[kind][][]byte

type kind struct {
	sheet *parcel.Sheet
	parcel.Outcome
}

// valuesOf returns those values by column, or nil if they are not remembered.
func (all kinds) valuesOf(columns []column, r *row) [][]byte {
	const mostKinds = 256
	if r == nil || r.Summaries.Empty() {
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
