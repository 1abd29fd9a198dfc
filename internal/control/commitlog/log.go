// Package commitlog numbers the ledger's commits, and knows which of them are safe. A commit is safe once stores in two
// racks have it in their mirrors (package mirror), so that it survives the loss of all of control's disks.
//
// The ledger uses a Log to keep three rules:
//
//   - A new leader gives the stores no orders until their reports show that no later ledger exists.
//   - A decision, a run's number, a menu or a mask is shown to users only once its commit is safe.
//   - A segment is deleted only once the commit that replaced it is safe.
//
// The package does no I/O and reads no clock.
package commitlog

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/mirror"
	"valmont.example/kestrel/internal/proto/mirrorwire"
)

// Patience is how long the mirrors may make no progress before they count as stalled.
const Patience = 3 * time.Second

// Record is the part of a Log that is stored with every commit.
type Record struct {
	At     mirrorwire.Position `json:"at"`
	Unsafe []UnsafeChange      `json:"unsafe,omitempty"`
	New    bool                `json:"new,omitempty"`   // no commit of this ledger has been safe yet, so no store is tied to it
	Lossy  bool                `json:"lossy,omitempty"` // a recovery has gone on without some commits
	Stale  string              `json:"stale,omitempty"` // why the ledger must be recovered
	Breaks []Break             `json:"breaks,omitempty"`
	// RacksInUse is how many racks had stores that were neither retired nor written off, or 0 if that is not on record.
	RacksInUse int `json:"racks,omitempty"`
}

// Break is a recovery that went on without some commits. Those commits may have used the fill numbers from Fill on, in
// segments that were named in terms up to Term.
type Break struct {
	Term uint64   `json:"term"`
	Fill ids.Fill `json:"run"`
}

// Log is one leader's view of the commits. It is not safe for concurrent use.
type Log struct {
	Record
	Lineage mirror.Lineage
	Recent  mirror.Recent

	sender *mirror.Sender // nil until the ledger is known to be current
	moved  time.Time      // when the mirrors last advanced, or had all commits

	recordDue, lineageDue bool // these must be stored with the next commit
}

// New returns an empty Log. The caller then sets the exported fields to what was stored.
func New(now time.Time) *Log { return &Log{moved: now} }

// Current reports whether the stores have confirmed that no later ledger exists.
func (l *Log) Current() bool { return l.sender != nil }

// Safe is this leader's last safe commit, or zero.
func (l *Log) Safe() mirrorwire.Position {
	if l.sender == nil {
		return mirrorwire.Position{}
	}
	return l.sender.Safe()
}

// Established reports whether a commit of this leader's term is safe. Only then may the leader's serial numbers name
// segments, since only then can no later leader use the same numbers.
func (l *Log) Established() bool { return l.Safe().Era != 0 }

// Stalled reports whether the mirrors have lacked some commit, and made no progress, for longer than Patience.
func (l *Log) Stalled(now time.Time) bool { return now.Sub(l.moved) > Patience }

// KeepWaiting restarts the time after which the mirrors count as stalled.
func (l *Log) KeepWaiting(now time.Time) { l.moved = now }

// HeldUp takes a time in which the leader could not serve the stores off the time that the mirrors have stood still.
func (l *Log) HeldUp(d time.Duration, now time.Time) {
	if l.moved = l.moved.Add(d); l.moved.After(now) {
		l.moved = now
	}
}

// Next makes a commit due, and returns its number. That commit will have all changes so far.
func (l *Log) Next() uint64 {
	l.recordDue = true
	return l.At.Seq + 1
}

// Due reports whether the Log itself needs a commit.
func (l *Log) Due() bool { return l.recordDue }

// BeginEra makes the ledger current, so that its commits go to the mirrors. reports has what the stores have said of
// their mirrors. Those mirrors that lack only the most recent commits are continued, and other racks get a snapshot.
func (l *Log) BeginEra(source mirror.Source, reports []Witness, now time.Time) {
	l.At, l.lineageDue = l.Lineage.Begin(l.At, now), true
	source.Recent = &l.Recent
	l.sender, l.moved = mirror.NewSender(l.At, source), now
	for _, w := range reports {
		if w.Answered && w.Present {
			l.sender.Continue(w.Store, w.Rack, w.Mirror, now)
		}
	}
	l.Next()
}

// ResumeAfter numbers a recovered ledger's commits after the newest one that any store has heard of. tied means that
// some store knows of a safe commit, and lossy that the recovered ledger may lack some commits.
func (l *Log) ResumeAfter(newest mirrorwire.Position, tied, lossy bool, now time.Time) {
	l.At, l.lineageDue = l.Lineage.Begin(newest, now), true
	if l.New = l.New && !tied && !lossy; lossy {
		l.Lineage.Since, l.Lossy = l.At.Era, true
	}
	l.Next()
}

// MayBeLostFill reports whether a segment that was named in a term may belong to a fill that a recovery has lost, and
// not to the fill that has the same number now.
func (l *Log) MayBeLostFill(term uint64, fill ids.Fill) bool {
	return slices.ContainsFunc(l.Breaks, func(b Break) bool { return term <= b.Term && fill >= b.Fill })
}

// MarkStale stops the ledger until it is recovered.
func (l *Log) MarkStale(reason string) {
	l.Next()
	l.Stale, l.sender = reason, nil
}

// Serve returns the next frame for a store's mirror, and records which commits have become safe. racks is the number of
// racks whose mirrors must have a commit. The ledger must be current.
func (l *Log) Serve(store, rack int, report mirrorwire.Report, racks int, now time.Time) mirrorwire.Orders {
	before := l.Safe()
	orders := l.sender.Serve(store, rack, report, racks, now)
	if orders.Mark != before {
		l.moved = now
		l.noteSafe(orders.Mark.Seq)
	}
	return orders
}

// Racks counts the mirrors that have the last safe commit.
func (l *Log) Racks() int {
	if !l.Current() {
		return 0
	}
	return l.sender.Racks()
}

// DropMirror stops counting on a store's mirror.
func (l *Log) DropMirror(store int) {
	if l.Current() {
		l.sender.Drop(store)
	}
}

// RenewMirrors has every mirror written afresh.
func (l *Log) RenewMirrors() {
	if l.Current() {
		l.sender.Renew()
	}
}

// Tick must be called regularly.
func (l *Log) Tick(now time.Time) {
	if !l.Established() || l.Safe().Seq != l.At.Seq {
		return
	}
	if l.moved = now; l.Recent.WorthTrimming(l.sender.Slowest()) {
		l.Next()
	}
}

// Number gives a commit that is about to be stored its position in the mirrors. The caller must store Record with that
// commit, and also Lineage if withLineage is set. A commit has no position, and at is zero, until the ledger is current.
func (l *Log) Number(term uint64, newest ids.Run) (at mirrorwire.Position, withLineage bool) {
	if l.Current() {
		l.At.Seq, l.At.Term, l.At.Run = l.At.Seq+1, term, newest
		at = l.At
	}
	withLineage, l.recordDue, l.lineageDue = l.lineageDue, false, false
	return at, withLineage
}

// Commit sends the changes of the commit that was last numbered to the mirrors. It returns the entry that the caller
// must store with them, and the numbers of the earlier entries that the caller must delete.
func (l *Log) Commit(at mirrorwire.Position, puts map[string][]byte, deletes []string) (entry mirror.RecentCommit, spent ids.Range) {
	if l.Current() {
		l.sender.Commit(at, puts, deletes)
	}
	var mirrored mirrorwire.Position
	if l.Established() {
		mirrored = l.sender.Slowest()
	}
	return l.Recent.Add(at, puts, deletes), l.Recent.Trim(mirrored)
}
