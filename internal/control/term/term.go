// Package term decides when a leader commits, and when it may answer a call. It has no I/O
// and no clock: its owner stores each batch in the quorum, one at a time, and says how that went.
package term

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/api"
)

// Wait is what an answer waits for. Refusals and reads wait too, since they may rest on a change.
type Wait int

const (
	// Committed means that no later leader can contradict it.
	Committed Wait = iota
	// Mirrored means that not even the loss of all control's disks can take it back.
	Mirrored
)

// Term is one term of leadership. It is not safe for concurrent use.
type Term struct {
	Ledger *ledger.Ledger

	busy, over bool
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

// Ask runs fn on the ledger, perhaps more than once, and calls done with its last result once that may
// be told. If the term ends first, the error is api.ErrNotLeader. After withdraw, fn is run no more.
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

func (t *Term) run(c *call, now time.Time) {
	if t.over {
		c.done(api.ErrNotLeader)
	} else if c.needed, c.err = c.run(now); errors.Is(c.err, ledger.ErrAgain) {
		t.held = append(t.held, c)
	} else {
		t.next = append(t.next, c)
	}
}

// Tick must be called every ledger.TickPeriod.
func (t *Term) Tick(now time.Time) {
	t.Ledger.Tick(now)
	t.release(now)
}

// CommitDue reports whether BeginCommit should be called. An empty commit still proves that no other leader has begun.
func (t *Term) CommitDue() bool {
	return !t.busy && !t.over && (len(t.next) > 0 || t.Ledger.Pending() > 0)
}

// BeginCommit returns all that has changed. It must be stored atomically, and only if no other leader has begun.
func (t *Term) BeginCommit() (batch ledger.Batch) {
	t.busy, t.committing, t.next = true, t.next, nil
	batch.Puts, batch.Deletes = t.Ledger.Changes()
	return batch
}

// EndCommit takes the commit's outcome. The term is over if that is in doubt, or if a recovery
// has records to take the stored ones' place. The next term, on this member or another, opens those.
func (t *Term) EndCommit(now time.Time, stored bool) (recovered map[string][]byte) {
	if stored {
		t.held, t.committing = append(t.held, t.committing...), nil
		t.release(now)
		recovered = t.Ledger.Recovered()
	}
	if t.busy, t.over = false, !stored || recovered != nil; t.over {
		for _, c := range slices.Concat(t.held, t.committing, t.next) {
			c.done(api.ErrNotLeader)
		}
		t.held, t.committing, t.next = nil, nil, nil
	}
	return recovered
}

// release gives the answers that may be given, and makes afresh those that it is no use to wait with.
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
