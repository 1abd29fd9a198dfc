// Package term decides when a leader commits, and when it may answer a call. Its invariant is that an answer is sent
// only after the commit behind it is stored, so no later leader can contradict it. It has no I/O and no clock: its
// owner stores each batch in the quorum, one at a time, and reports the outcome.
package term

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/rpc"
)

// Wait is the point that an answer waits for. Refusals and reads wait too, since they may depend on a change that is
// not stored yet.
type Wait int

const (
	// Committed waits for the quorum, so that no later leader can contradict the answer.
	Committed Wait = iota
	// Mirrored also waits for the stores' mirrors, so that the answer survives the loss of all control's disks.
	Mirrored
)

// Term is one term of leadership. It is not safe for concurrent use.
type Term struct {
	Ledger *ledger.Ledger

	busy, over bool
	lastRan    time.Time     // when the owner last gave the time
	busyFor    time.Duration // how long the commit has taken so far
	// A call waits for the next commit, then for that one's outcome, and then for the mirrors.
	next, committing, held []*call
}

type call struct {
	run       func(time.Time) (needed uint64, err error)
	done      func(error)
	needed    uint64
	err       error
	withdrawn bool
}

// Ask runs fn on the ledger, perhaps more than once, and calls done with the last result once that may be sent. If the
// term ends first, the error is rpc.ErrNotLeader. After withdraw is called, fn is not run again.
func Ask[Reply any](t *Term, now time.Time, wait Wait, fn func(*ledger.Ledger, time.Time) (Reply, error), done func(Reply, error)) (withdraw func()) {
	var reply Reply
	c := &call{done: func(err error) { done(reply, err) }}
	c.run = func(now time.Time) (_ uint64, err error) {
		needed, refusal := t.Ledger.Answer(now, func() { reply, err = fn(t.Ledger, now) })
		if wait == Committed {
			return 0, err
		}
		return needed, cmp.Or(refusal, err)
	}
	t.run(c, now)
	return func() { c.withdrawn = true }
}

// heldUpAfter is how long a commit, or a gap between two ticks, may take before the leader counts as held up.
const heldUpAfter = time.Second

// noteTime tells the ledger of the time in which a hung disk or a pause has kept the leader from answering the stores.
func (t *Term) noteTime(now time.Time) {
	gap := max(now.Sub(cmp.Or(t.lastRan, now)), 0)
	if t.lastRan = now; t.busy {
		t.busyFor += gap
	}
	if gap > heldUpAfter || t.busy && t.busyFor > heldUpAfter {
		t.Ledger.HeldUp(gap, now)
	}
}

func (t *Term) run(c *call, now time.Time) {
	if t.noteTime(now); t.over {
		c.done(rpc.ErrNotLeader)
	} else if c.needed, c.err = c.run(now); errors.Is(c.err, ledger.ErrAgain) {
		t.held = append(t.held, c)
	} else {
		t.next = append(t.next, c)
	}
}

// Tick must be called every ledger.TickPeriod.
func (t *Term) Tick(now time.Time) {
	t.noteTime(now)
	t.Ledger.Tick(now)
	t.release(now)
}

// CommitDue reports whether BeginCommit should be called. An empty commit still proves that no other leader has begun.
func (t *Term) CommitDue() bool {
	return !t.busy && !t.over && (len(t.next) > 0 || t.Ledger.Pending() > 0)
}

// BeginCommit returns all that has changed. It must be stored atomically, and only if no other leader has begun.
func (t *Term) BeginCommit() (batch ledger.Batch) {
	t.busy, t.busyFor, t.committing, t.next = true, 0, t.next, nil
	batch.Puts, batch.Deletes = t.Ledger.Changes()
	return batch
}

// EndCommit is called with the outcome of the commit. The term ends if the commit is in doubt, or if a recovery has
// produced records to replace the stored ones. The next term, on this member or another, opens those records.
func (t *Term) EndCommit(now time.Time, stored bool) (recovered map[string][]byte) {
	if t.noteTime(now); stored {
		t.held, t.committing = append(t.held, t.committing...), nil
		t.release(now)
		recovered = t.Ledger.Recovered()
	}
	if t.busy, t.over = false, !stored || recovered != nil; t.over {
		for _, c := range slices.Concat(t.held, t.committing, t.next) {
			c.done(rpc.ErrNotLeader)
		}
		t.held, t.committing, t.next = nil, nil, nil
	}
	return recovered
}

// release sends the answers whose commits are safe, and runs again the calls whose commits are not worth waiting for.
func (t *Term) release(now time.Time) {
	held := t.held
	t.held = nil
	for _, c := range held {
		switch give, wait := t.Ledger.Mirrored(c.needed, now); {
		case c.withdrawn:
		case errors.Is(c.err, ledger.ErrAgain) || !give && !wait:
			t.run(c, now)
		case give:
			c.done(c.err)
		default:
			t.held = append(t.held, c)
		}
	}
}
