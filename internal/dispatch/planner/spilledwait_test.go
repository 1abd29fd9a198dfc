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

// The slices that were in flight as the wait began take the buffer from 48% to 56%, and stage two then frees 0.4% a second.
func TestSpilledEventsWaitWhileTheBufferFallsFromItsPeak(t *testing.T) {
	for freed, waits := range map[float64]bool{0.004: true, 0: false} {
		pl := busyLargeSite()
		pl.config.BufferBytes, pl.spills.fill, pl.buffer = 1e10, 0.1, buffer{bytes: 1e10}
		pl.capacity.prices, pl.rate, pl.inFlight, pl.backlogs = prices{eventBytes: 100_000}, 0, wholeEvent.times(8000), 2
		pl.NoteBuffer(time.Second, 0.48, 0)
		got := pl.SpilledMustWait(time.Second, 1<<20)
		pl.inFlight, pl.backlogs = work{}, 0
		for now := 2 * time.Second; now < 14*time.Second && got; now += time.Second {
			pl.NoteBuffer(now, 0.56-freed*(now.Seconds()-2), 0)
			got = pl.SpilledMustWait(now, 1<<20)
		}
		if got != waits {
			t.Errorf("while %v of the buffer is freed each second, they go on waiting: %v", freed, got)
		}
	}
}
