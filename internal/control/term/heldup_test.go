package term

import (
	"errors"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/rpc"
)

// pass ticks for a while, and returns the time at which that ends.
func (t *Term) pass(from time.Time, d time.Duration) time.Time {
	for at := ledger.TickPeriod; at <= d; at += ledger.TickPeriod {
		t.Tick(from.Add(at))
	}
	return from.Add(d)
}

func TestTheMirrorsAreNotBlamedForTheTimeInWhichTheLeaderWasHeldUp(t *testing.T) {
	for name, holdUp := range map[string]func(*Term) time.Time{
		"its disk hangs": func(term *Term) time.Time {
			term.BeginCommit()
			now := term.pass(start, time.Minute)
			term.EndCommit(now, true)
			return now
		},
		"it is paused": func(*Term) time.Time { return start.Add(time.Minute) },
	} {
		term := newTerm(t)
		q := term.ask(Mirrored, hold)
		now := term.pass(holdUp(term), time.Second)
		if term.commitAll(now); q.answers > 0 {
			t.Errorf("%s: the stores have had no time, and the call is %+v", name, q)
		}
		if term.commitAll(term.pass(now, 3*time.Second)); !errors.Is(q.err, rpc.ErrNotReady) {
			t.Errorf("%s: the stores have had their time, and the call is %+v", name, q)
		}
	}
}
