// Package mirror keeps a copy of the ledger's records on one store in each rack, so
// that the ledger can be rebuilt without control's disks.
//
// A leader's Sender gives each of those stores a snapshot and then every commit, as
// frames. The store's Replica appends them to a file, which a Reader turns back into
// records. A commit is safe once it is in the mirrors of two racks. Every store is also
// told the last safe commit, its mark, by which a ledger learns that it is stale.
//
// The package treats records as opaque, does no I/O but through Files, and reads no clock.
package mirror

import (
	"cmp"
	"slices"
	"time"
)

// Position names a commit. The zero Position is before all others.
type Position struct {
	// Era is when the commit's leader began, in Unix microseconds. Unlike a count, it
	// differs between two leaders that went on from the same backup.
	Era int64  `json:"era"`
	Seq uint64 `json:"seq"` // counts commits, through all eras
	// Term and Run are the newest at that commit. Neither may ever be used again.
	Term uint64 `json:"term"`
	Run  uint32 `json:"run"`
}

// Compare orders positions, the later leader's last.
func (p Position) Compare(o Position) int {
	return cmp.Or(cmp.Compare(p.Era, o.Era), cmp.Compare(p.Seq, o.Seq))
}

// Later returns the later of two positions.
func Later(a, b Position) Position {
	if a.Compare(b) < 0 {
		return b
	}
	return a
}

// maxEras bounds a Lineage. A mark from before them is taken on trust.
const maxEras = 1024

// Lineage is the leaders from whom a ledger descends.
type Lineage struct {
	Since int64      `json:"since,omitempty"` // nothing is known of earlier eras
	Eras  []Position `json:"eras"`            // where each began: its Seq is the last commit before it
}

// Begin starts an era after the commit at, and returns the position to go on from.
func (l *Lineage) Begin(at Position, now time.Time) Position {
	at.Era = max(at.Era+1, now.UnixMicro())
	if l.Eras = append(l.Eras, at); len(l.Eras) > maxEras {
		l.Eras = l.Eras[1:]
		l.Since = l.Eras[0].Era
	}
	return at
}

// Contains reports whether a ledger that has reached at has made the commit p.
func (l *Lineage) Contains(at, p Position) bool {
	if p.Era == 0 || p.Era < l.Since {
		return true
	}
	i := slices.IndexFunc(l.Eras, func(e Position) bool { return e.Era == p.Era })
	if i >= 0 && i+1 < len(l.Eras) {
		at = l.Eras[i+1]
	}
	return i >= 0 && p.Seq <= at.Seq
}
