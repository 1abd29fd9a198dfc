package changes

// Stage two may reach a block long after its beam, when a board that was stuck in it has recovered.

import (
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
)

// mostExcuses bounds the memory that boards can take by coming and going. The oldest are dropped.
const mostExcuses = 1024

// excuses says which boards were excused while this leader saw each block take beam, the oldest first.
type excuses []excuse

type excuse struct {
	run    ids.Run
	blocks ids.Range
	boards parcel.Set
}

func (e *excuses) note(at Moment) {
	if n := len(*e); n > 0 && (*e)[n-1].run == at.Run {
		last := &(*e)[n-1]
		if last.blocks.End = max(last.blocks.End, at.Block+1); last.boards == at.Excused {
			return
		}
	}
	*e = append(slices.Delete(*e, 0, max(len(*e)+1-mostExcuses, 0)), excuse{at.Run, ids.One(at.Block), at.Excused})
}

// in returns the boards that were excused in any of these blocks, or between them.
func (e excuses) in(run ids.Run, blocks ids.Set) (boards parcel.Set) {
	span := blocks.Span()
	for _, x := range e {
		if x.run == run && x.blocks.First < span.End && span.First < x.blocks.End {
			boards = boards.Union(x.boards)
		}
	}
	return boards
}
