package placement

import (
	"math"
	"slices"
	"testing"
	"time"
)

const size = 1000

// seeds runs a story on many worlds of six stores, each a second or so into the beam.
func seeds(t *testing.T, story func(*world)) {
	for seed := range uint64(100) {
		w := newWorld(t, seed, 6, 1)
		w.run(time.Second+time.Duration(seed)*7*ms, size)
		story(w)
	}
}

func TestQuietRunWritesOnceAndEndsBothCopiesAlike(t *testing.T) {
	seeds(t, func(w *world) {
		w.expect(20*ms, 0)
		for name, lengths := range w.writers[0].copies {
			if len(lengths) != 2 || lengths[0] != lengths[1] {
				t.Fatalf("seed %d: segment %x ended at %v", w.seed, name, lengths)
			}
		}
	})
}

func TestSilentRackCostsUnder200ms(t *testing.T) {
	seeds(t, func(w *world) {
		rack := w.inUse().Rack
		w.stores[rack].paused, w.stores[rack+3].paused = true, true
		w.run(3*time.Second, size)
		w.expect(200*ms, 40*size)
	})
}

func TestKilledStoreCostsOneOpening(t *testing.T) {
	seeds(t, func(w *world) {
		w.inUse().dead = true
		w.run(2*time.Second, size)
		w.expect(40*ms, 5*size)
	})
}

func TestConnectionsKilledByACutAreReplaced(t *testing.T) {
	seeds(t, func(w *world) {
		for _, g := range w.writers[0].legs {
			g.cut = true
		}
		w.run(time.Second, size)
		w.expect(200*ms, 40*size)
	})
}

func TestPauseOfAllStoresEndsAtOnce(t *testing.T) {
	seeds(t, func(w *world) {
		for _, paused := range []bool{true, false} {
			for _, s := range w.stores {
				s.paused = paused
			}
			w.run(4*time.Second, size)
		}
		w.expect(4*time.Second+30*ms, 0)
	})
}

func TestBusyDisksStartNoStorm(t *testing.T) {
	seeds(t, func(w *world) {
		for _, s := range w.stores {
			s.lag = 300 * ms
		}
		w.run(10*time.Second, size)
		w.expect(time.Second, 200*size) // a tenth of what is written
	})
}

func TestLateAcknowledgementsCount(t *testing.T) {
	w := newWorld(t, 1, 6, 1)
	w.run(20*ms, 0)
	f, slow := w.writers[0], w.inUse()
	slow.paused = true
	number := f.add(size, true)
	for _, s := range w.stores {
		s.lag = time.Hour // after the sync that the other store is about to begin
	}
	f.legs[0].store.lag, f.legs[1].store.lag = ms, ms
	w.run(5*ms, 0)
	f.legs[0].store.lag, f.legs[1].store.lag, slow.lag = time.Hour, time.Hour, ms
	w.run(200*ms, 0)
	if f.confirmed[number] || f.RewrittenBytes != size {
		t.Fatalf("confirmed %v, with %d bytes rewritten", f.confirmed, f.RewrittenBytes)
	}
	slow.paused = false
	if w.run(5*ms, 0); !f.confirmed[number] {
		t.Fatal("the first pair has the parcel, and it is not confirmed")
	}
}

func TestSuspectedStoreComesBack(t *testing.T) {
	seeds(t, func(w *world) {
		s := w.inUse()
		s.paused = true
		w.run(2*time.Second, size)
		s.paused = false
		w.run(time.Second, size)
		before := s.used
		if w.run(20*time.Second, size); s.used == before {
			t.Fatalf("seed %d: store %d was not used again", w.seed, s.Index)
		}
	})
}

func TestRetiredStoreIsLeft(t *testing.T) {
	seeds(t, func(w *world) {
		f, retired := w.writers[0], w.inUse()
		var rest []Store
		for _, s := range slices.DeleteFunc(slices.Clone(w.stores), func(s *fakeStore) bool { return s == retired }) {
			rest = append(rest, s.Store)
		}
		f.SetStores(w.now, rest)
		f.act()
		w.run(50*ms, size)
		before := retired.used
		w.run(3*time.Second, size)
		if w.expect(20*ms, 0); retired.used != before {
			t.Fatalf("seed %d: the retired store was written to", w.seed)
		}
	})
}

func TestFillEvensOut(t *testing.T) {
	w := newWorld(t, 1, 6, 12)
	for i, s := range w.stores {
		s.capacity, s.used = 60_000*size, int64(min(i, 1))*12_000*size // store 0 was wiped
	}
	w.run(40*time.Second, size)
	least, most := int64(math.MaxInt64), int64(0)
	for _, s := range w.stores {
		least, most = min(least, s.used), max(most, s.used)
	}
	if most-least > 3000*size {
		t.Errorf("stores hold from %d to %d parcels", least/size, most/size)
	}
}

func TestEmptyStoreIsNotSwamped(t *testing.T) {
	w := newWorld(t, 1, 30, 4)
	for _, s := range w.stores[1:] {
		s.used = s.capacity / 2
	}
	w.run(60*time.Second, size)
	if fair := int64(4 * 12_000 * 2 * size / 30); w.stores[0].used < fair || w.stores[0].used > 2*fair {
		t.Errorf("the empty store got %d bytes, and its share is %d", w.stores[0].used, fair)
	}
}

// Field report 10: later data must not hold back what lets earlier data finish.
func TestVerdictsPassParcelsThatWaitForRoom(t *testing.T) {
	seeds(t, func(w *world) {
		w.run(50*ms, 0)
		for _, s := range w.stores {
			s.capacity = s.used
		}
		f := w.writers[0]
		waiting, before := f.add(size, true), len(f.confirmed)
		w.run(2*time.Second, 50)
		w.run(50*ms, 0)
		if f.confirmed[waiting] || len(f.confirmed) != before+400 || f.Fill() != 1 || f.worst > 30*ms {
			t.Fatalf("seed %d: %d verdicts confirmed, after %v at worst, at fill %v", w.seed, len(f.confirmed)-before, f.worst, f.Fill())
		}
		w.stores[1].capacity, w.stores[5].capacity = 1<<40, 1<<40
		w.expect(2500*ms, 2*size) // the first pair refused it
	})
}

func TestStoreThatAcknowledgesTooMuchIsDropped(t *testing.T) {
	w := newWorld(t, 1, 3, 1)
	w.run(20*ms, 0)
	f := w.writers[0]
	f.add(size, true)
	for _, g := range slices.Clone(f.legs) {
		f.Acked(w.now, g.id, size+1, Room{})
		f.act()
	}
	w.expect(30*ms, size)
}

// The world itself checks that nothing is confirmed before two racks have it.
func TestRandomFaultsThenProgress(t *testing.T) {
	for seed := range uint64(300) {
		w := newWorld(t, seed, 3+int(seed%5), 1)
		for range 30 {
			s := w.stores[w.random.IntN(len(w.stores))]
			switch legs := w.writers[0].legs; w.random.IntN(7) {
			case 0:
				s.paused = true
			case 1:
				s.dead = true
			case 2:
				s.lag = time.Duration(w.random.IntN(900)) * ms
			case 3:
				s.capacity = s.used + 20*size
			case 4:
				if len(legs) > 0 {
					legs[w.random.IntN(len(legs))].cut = true
				}
			default:
				s.paused, s.dead = false, false
			}
			w.run(time.Duration(w.random.IntN(300))*ms, []int64{0, 50, size}[w.random.IntN(3)])
		}
		for _, s := range w.stores {
			s.paused, s.dead, s.lag, s.capacity = false, false, 8*ms, 1<<40
		}
		w.run(openTimeout, 0)
		w.expect(time.Hour, math.MaxInt64)
	}
}
