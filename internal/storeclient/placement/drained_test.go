package placement

import (
	"testing"
	"time"
)

// drainRackInUse drains the rack of a store that the writer is using, and returns the rack's number.
func (w *world) drainRackInUse() int {
	var list []Store
	for _, s := range w.stores {
		list = append(list, s.Store)
	}
	rack := w.inUse().Rack
	w.writers[0].SetStores(w.now, list, rack, rack+3)
	w.writers[0].act()
	w.run(50*ms, size)
	return rack
}

func TestAWriterLeavesDrainedStoresAtOnceAndWritesNothingTwice(t *testing.T) {
	seeds(t, func(w *world) {
		rack := w.drainRackInUse()
		for range 300 {
			w.run(10*ms, size)
			for _, g := range w.writers[0].legs {
				if g.store.Rack == rack {
					t.Fatalf("seed %d: the writer has a segment open on the drained %v", w.seed, g.store.Store)
				}
			}
		}
		w.expect(20*ms, 0)
	})
}

func TestDrainedStoresTakeTheBeamIfAnotherRackFails(t *testing.T) {
	seeds(t, func(w *world) {
		failed := (w.drainRackInUse() + 1) % 3
		w.stores[failed].paused, w.stores[failed+3].paused = true, true
		w.run(3*time.Second, size)
		w.expect(300*ms, 60*size)
	})
}
