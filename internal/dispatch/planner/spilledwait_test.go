package planner

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

func TestOneSliceWithNoProtectedEventDoesNotEndTheWaitOfSpilledEvents(t *testing.T) {
	pl := busyLargeSite()
	pl.config.BufferBytes, pl.spills.fill = 1e10, 0.1
	pl.buffer = buffer{bytes: 1e10, protected: protectedInflow{reserve: 2 * time.Hour, siteRate: 1000}}
	pl.capacity.prices.eventBytes, pl.rate, pl.inFlight = 100_000, 0, work{}
	pl.NoteBuffer(time.Second, 0.55, 0)
	for _, c := range []struct {
		events uint64
		waits  bool
	}{{100, true}, {1_000_000, false}} {
		pl.NoteStored(c.events, wire.Result{Ending: wire.Durable, Bytes: 1})
		if got := pl.SpilledMustWait(time.Minute, 1<<20); got != c.waits {
			t.Errorf("after %d more events, they wait: %v", c.events, got)
		}
	}
}
