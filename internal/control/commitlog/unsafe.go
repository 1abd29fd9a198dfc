package commitlog

// This file lists the commits that users may not be shown yet, because they are not safe.

import (
	"math"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
)

// maxUnsafe bounds the list of unsafe changes. Beyond it, the changes of one fill are merged into one entry.
// Announcements are never merged.
const maxUnsafe = 64

// UnsafeChange is a commit that has changed the decisions of a fill, from Block on. If Fill is 0 the commit made an
// announcement, and Block is the number of the new run, or NoRun.
type UnsafeChange struct {
	Seq   uint64   `json:"seq"`
	Fill  ids.Fill `json:"run,omitempty"`
	Block uint64   `json:"block,omitempty"`
}

const (
	// NoRun marks the announcement of a menu, a mask or a move.
	NoRun = math.MaxUint64
	// Labels is a special value of UnsafeChange.Fill. It marks a commit that began a further run of a fill, and Block
	// then holds that run's number.
	Labels = math.MaxUint32
)

// NoteDecision holds back answers about a fill, from the given block on, until the next commit is safe.
func (l *Log) NoteDecision(fill ids.Fill, block uint64) {
	seq := l.Next()
	for i := len(l.Unsafe) - 1; i >= 0 && (l.Unsafe[i].Seq == seq || len(l.Unsafe) >= maxUnsafe && fill != 0); i-- {
		if l.Unsafe[i].Fill == fill {
			l.Unsafe[i] = UnsafeChange{seq, fill, min(l.Unsafe[i].Block, block)}
			return
		}
	}
	l.Unsafe = append(l.Unsafe, UnsafeChange{seq, fill, block})
}

// Announce hides a new run from users and nodes until its commit is safe. With NoRun it does the same for a menu, mask
// or move.
func (l *Log) Announce(run uint64) { l.NoteDecision(0, run) }

// Unannounced reports whether a commit made an announcement that is not safe yet.
func (l *Log) Unannounced(seq uint64) bool {
	return slices.ContainsFunc(l.Unsafe, func(c UnsafeChange) bool { return c.Fill == 0 && c.Seq == seq })
}

// UnsafeIn returns the last unsafe commit that changed a fill, and the first block that any unsafe commit changed.
func (l *Log) UnsafeIn(fill ids.Fill) (seq, block uint64) {
	for _, c := range l.Unsafe {
		if c.Fill == fill {
			if seq == 0 || c.Block < block {
				block = c.Block
			}
			seq = c.Seq
		}
	}
	return seq, block
}

// noteSafe records that the commits up to seq have become safe.
func (l *Log) noteSafe(seq uint64) {
	if l.New {
		l.New = false
		l.Next()
	}
	unsafe := len(l.Unsafe)
	l.Unsafe = slices.DeleteFunc(l.Unsafe, func(c UnsafeChange) bool { return c.Seq <= seq })
	if unsafe > 0 && len(l.Unsafe) == 0 {
		l.Next() // store the empty list, or the next leader would hold those answers back again
	}
}
