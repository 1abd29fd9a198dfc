package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

// A rack can be spared only while no store of another may have lost parcels. A sweep settles that for a store that has left.
func TestAfterAStoreHasLeftOneDeadStoreHoldsNothingUp(t *testing.T) {
	for name, c := range map[string]struct {
		leave func(r *rig)
		waits bool
	}{
		"none has left": {leave: func(*rig) {}},
		"retired":       {leave: func(r *rig) { r.stand("store-3", model.Retired) }},
		"written off": {leave: func(r *rig) {
			r.silence(3)
			r.stand("store-3", model.Absent)
		}},
		"retired, and wiped as the other dies": {waits: true, leave: func(r *rig) {
			r.stand("store-3", model.Retired)
			r.withFarm(time.Minute, 0, 1)
			r.silence(1)
			r.disks[3].wipe()
		}},
		"written off as the other dies": {waits: true, leave: func(r *rig) {
			r.silence(1, 3)
			r.stand("store-3", model.Absent)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			r.cut(1, false)
			c.leave(r)
			r.withFarm(time.Minute, 0, 1)
			r.silence(1)
			r.elect()
			r.withFarm(time.Minute, 0, 1)
			r.park(provisional(span(0, blockIDs)), 0, 2)
			r.withFarm(time.Minute, 0, 1)
			if waits := r.Status(r.clock).Backlog.Offers > 0; waits != c.waits {
				t.Errorf("verdicts that lack boards wait: %v", waits)
			}
		})
	}
}
