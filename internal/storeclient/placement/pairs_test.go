package placement

import (
	"math"
	"slices"
	"testing"
	"time"
)

// setCapacities gives the stores' buffers these sizes in parcels, in turn.
func (w *world) setCapacities(parcels ...int64) {
	for i, s := range w.stores {
		s.capacity = parcels[i%len(parcels)] * size
	}
}

func (w *world) fill() float64 {
	var used, all int64
	for _, s := range w.stores {
		used, all = used+s.used, all+s.capacity
	}
	return float64(used) / float64(all)
}

func TestUnevenStoresFillEvenlyAndEveryWriterKnowsTheSitesFill(t *testing.T) {
	for seed := range uint64(5) {
		w := newWorld(t, seed, 6, 3)
		w.setCapacities(10_000, 10_000, 10_000, 60_000, 60_000, 60_000)
		for w.run(time.Second, size); w.fill() < 0.9; w.run(100*ms, size) {
			for _, f := range w.writers {
				if math.Abs(f.Fill()-w.fill()) > 0.01 || f.BufferBytes() != 105_000*size {
					t.Fatalf("seed %d: the buffer is %.3f full, and a writer says %.3f of %d bytes", seed, w.fill(), f.Fill(), f.BufferBytes())
				}
			}
			for _, s := range w.stores {
				if math.Abs(s.room().Fill-w.fill()) > 0.12 {
					t.Fatalf("seed %d: the buffer is %.2f full, and store %d is %.2f full", seed, w.fill(), s.Index, s.room().Fill)
				}
			}
		}
		w.expect(20*ms, 0)
	}
}

func TestAFullStoreDoesNotMakeTheBufferLookFull(t *testing.T) {
	w := newWorld(t, 1, 6, 3)
	w.setCapacities(200, 200, 200, 200, 60_000, 60_000)
	for w.run(time.Second, size); w.now < 20*time.Second; w.run(ms, size) {
		if got := w.writers[0].Fill(); got > w.fill()+0.02 {
			t.Fatalf("the buffer is %.2f full, and a writer says %.2f", w.fill(), got)
		}
	}
}

// This is production: 2,000 builders, and 200 stores in ten racks. With pairs drawn at random, about 1,900 of the 18,000
// would be in use in any second, so that the loss of two stores would damage 11% of the backlog's blocks.
func TestABlockLiesOnFewPairsAndYetAStoreHasManyPartnersToBeRepairedFrom(t *testing.T) {
	const writers, stores, sealAfter = 2000, 200, 16 * time.Second
	var list []Store
	for i := range stores {
		list = append(list, Store{i, i % 10})
	}
	machines, used := make([]*Machine, writers), make([]int64, stores)
	room := func(store int) Room {
		return Room{float64(used[store]) / (1 << 14), 1<<14 - used[store]} // in segments of about 1 GB
	}
	inUse, partners := make([][2]int, writers), map[[2]int]bool{}
	for step := range 40 * writers {
		now, i := time.Duration(step)*sealAfter/writers, step%writers
		if machines[i] == nil {
			machines[i] = New(sealAfter, [32]byte{byte(i), byte(i >> 8)})
			machines[i].SetStores(now, list)
		} else {
			pair := machines[i].plan(now, 0)
			inUse[i] = [2]int{min(pair[0].Index, pair[1].Index), max(pair[0].Index, pair[1].Index)}
			used[pair[0].Index]++
			used[pair[1].Index]++
			if partners[inUse[i]] = true; pair[0].Rack == pair[1].Rack {
				t.Fatalf("%v are in one rack", pair)
			}
			machines[i].surveyNewGroup(now)
		}
		for _, ask := range machines[i].Take() {
			machines[i].Surveyed(now, ask.Store, room(ask.Store), 1<<14)
		}
		if step > 2*writers && step%777 == 0 {
			distinct := map[[2]int]bool{}
			for _, pair := range inUse {
				distinct[pair] = true
			}
			if t.Logf("%d pairs", len(distinct)); len(distinct) > 360 {
				t.Fatalf("%d pairs are in use at once, so the loss of one would damage over 2%% of the blocks", len(distinct))
			}
		}
	}
	t.Logf("%d partners for each store; from %d to %d segments on each", 2*len(partners)/stores, slices.Min(used), slices.Max(used))
	if each := 2 * len(partners) / stores; each < 15 || slices.Max(used) > slices.Min(used)*5/4 {
		t.Errorf("in ten minutes a store had %d partners, and got from %d to %d segments", each, slices.Min(used), slices.Max(used))
	}
}

func TestEveryGroupSpansTwoRacksHoweverUnevenTheyAre(t *testing.T) {
	list := []Store{{0, 1}}
	for i := range 60 {
		list = append(list, Store{i + 1, 0})
	}
	m := New(time.Second, [32]byte{})
	for now := time.Duration(0); now < time.Minute; now += time.Second {
		if m.SetStores(now, list); !slices.ContainsFunc(m.Take(), func(a Action) bool { return a.Verb == Ask && a.Store == 0 }) {
			t.Fatal("a group lacks the only store of the second rack")
		}
	}
}
