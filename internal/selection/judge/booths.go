package judge

// A caller with large batches can lend only a few of them at a time. Once that many are being read, a worker that is slow to
// replace gets a copy of its events, in a small part of the arena called a booth. It can then be left behind with no loan.

import (
	"slices"

	"valmont.example/kestrel/event"
)

// BoothBytes is room for the largest event and its offsets.
const BoothBytes = chunkBytes

// Booths is a part of the arena that a pool may write.
type Booths struct {
	At, Count int
	// Loans is how many batches the caller can always lend at once. See [Batch.Borrow].
	Loans int
}

// booth is the place in the arena at which one begins.
type booth struct{ at int }

// chooseMemory decides whether a lane that has just joined a job reads the job's own memory.
func (p *Pool) chooseMemory(l *lane) {
	switch j := l.job; {
	case j.Borrow == nil || j.mayBorrow:
	case p.borrowers >= p.config.Booths.Loans && len(p.booths) > 0 && slices.ContainsFunc(l.workers, slowToReplace):
		l.booth = pop(&p.booths)
	default:
		j.mayBorrow, p.borrowers = true, p.borrowers+1
	}
}

// copyToBooth copies as many of the job's events as fit, and returns the place of each one's offsets.
func (l *lane) copyToBooth(indexes []int) (offsetsAt []int) {
	j, arena, at := l.job, l.config.Arena, l.booth.at
	for _, index := range indexes {
		e := event.Event{Data: arena.Bytes, Offsets: arena.Offsets(j.offsetsAt(index), j.Boards)}
		tableBytes := (4*j.Boards + 7) &^ 7
		if at+tableBytes+e.Size()+8*j.Boards > l.booth.at+BoothBytes {
			break
		}
		offsets := arena.Offsets(at, j.Boards)
		offsetsAt, at = append(offsetsAt, at), at+tableBytes
		for board := range copy(offsets, e.Offsets) {
			if fragment := e.Fragment(board); fragment != nil {
				offsets[board] = uint32(at)
				at += (copy(arena.Bytes[at:], fragment) + 7) &^ 7
			}
		}
	}
	return offsetsAt
}

func (p *Pool) freeBooth(b *booth) {
	if b != nil {
		p.booths = append(p.booths, b)
	}
}
