// Package mirror keeps a copy of the ledger's records on one store in each rack, so
// that the ledger can be rebuilt without control's disks.
//
// A leader's Sender gives each of those stores a snapshot, or the few commits that its mirror lacks, and then every
// commit, as frames. The store's Replica appends them to a file, which a Reader turns back into records.
//
// The invariant is that a commit is called *safe* only once it
// is synced in the mirrors of two racks. Every store is also told the last safe commit, its *mark*, from which a ledger
// can learn that it is stale. An *era* is one leader's run of commits.
//
// The package treats records as opaque, does no I/O but through Files, and reads no clock.
package mirror

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/mirrorwire"
)

// maxEras bounds the eras in a Lineage. A mark from before the oldest of them is taken on trust.
const maxEras = 1024

// Lineage lists the eras through which a ledger has passed.
type Lineage struct {
	Since int64                 `json:"since,omitempty"` // nothing is known of earlier eras
	Eras  []mirrorwire.Position `json:"eras"`            // where each began: its Seq is the last commit before it
}

// Begin starts an era after the commit at, and returns the position to go on from.
func (l *Lineage) Begin(at mirrorwire.Position, now time.Time) mirrorwire.Position {
	at.Era = max(at.Era+1, now.UnixMicro())
	if l.Eras = append(l.Eras, at); len(l.Eras) > maxEras {
		l.Eras = l.Eras[1:]
		l.Since = l.Eras[0].Era
	}
	return at
}

// Contains reports whether commit p is in the past of a ledger that has reached position at.
func (l *Lineage) Contains(at, p mirrorwire.Position) bool {
	if p.Era == 0 || p.Era < l.Since {
		return true
	}
	i := slices.IndexFunc(l.Eras, func(e mirrorwire.Position) bool { return e.Era == p.Era })
	if i >= 0 && i+1 < len(l.Eras) {
		at = l.Eras[i+1]
	}
	return i >= 0 && p.Seq <= at.Seq
}
