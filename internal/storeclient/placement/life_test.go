package placement

import (
	"testing"
	"time"
)

// trickle writes one parcel of a megabyte to six stores, each of which syncs so many bytes a second on a leg, and
// returns when it was confirmed and how often it was sent again. speed is told which store was opened first.
func trickle(t *testing.T, speed func(store, first int) int64) (took time.Duration, rewrites int64) {
	const parcelBytes, step = 1_000_000, 50 * ms
	type flow struct {
		id          Leg
		store       int
		sent, acked int64
	}
	var flows []*flow
	m := New(time.Second, [32]byte{})
	m.SetStores(0, []Store{{0, 0}, {1, 1}, {2, 2}, {3, 0}, {4, 1}, {5, 2}})
	m.Add(0, parcelBytes, true)
	room := Room{Bytes: 1 << 40}
	for ; took < 10*time.Minute; took += step {
		for _, a := range append([]Action(nil), m.Take()...) {
			switch a.Verb {
			case Ask:
				m.Surveyed(took, a.Store, room, room.Bytes)
			case Open:
				flows = append(flows, &flow{id: a.Leg, store: a.Store})
				m.Acked(took, a.Leg, 0, room)
			case Send:
				flows[a.Leg-1].sent += parcelBytes
			case Confirm:
				return took, m.RewrittenBytes / parcelBytes
			}
		}
		for _, f := range flows {
			if f.acked < f.sent {
				f.acked = min(f.acked+speed(f.store, flows[0].store)*int64(step)/int64(time.Second), f.sent)
				m.Acked(took, f.id, f.acked, room)
			}
		}
		m.Tick(took)
	}
	t.Fatal("the parcel was never confirmed")
	return 0, 0
}

func TestAParcelLeavesAStoreThatTricklesAtTheEndOfTheSegmentsLife(t *testing.T) {
	took, rewrites := trickle(t, func(store, first int) int64 {
		if store == first {
			return 10_000
		}
		return 100_000_000
	})
	if took > 2600*ms || rewrites != 1 {
		t.Errorf("it was confirmed after %v and %d rewrites", took, rewrites)
	}
}

func TestAParcelStaysOnceAllStoresHaveProvedAsSlow(t *testing.T) {
	for _, c := range []struct {
		needs    time.Duration
		rewrites int64
	}{{4 * time.Second, 0}, {10 * time.Second, 2}, {100 * time.Second, 6}} {
		took, rewrites := trickle(t, func(_, _ int) int64 { return 1_000_000 * int64(time.Second) / int64(c.needs) })
		if took > c.needs*3/2+500*ms || rewrites > c.rewrites {
			t.Errorf("a parcel that needs %v was confirmed after %v and %d rewrites", c.needs, took, rewrites)
		}
	}
}
