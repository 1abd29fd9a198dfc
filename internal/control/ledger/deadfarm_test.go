package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

func TestAFarmThatTheDispatcherHasLostIsKnownToBeDead(t *testing.T) {
	for _, told := range []bool{false, true} {
		r := newRig(t, 2)
		r.withFarm(time.Second, 0, 1)
		for range 12 {
			r.pass(time.Second)
			r.Heard(&nodeapi.Heartbeat{Node: site.Node{Role: site.Readout}, NoBuilders: told}, r.clock)
		}
		if r.UsedUnheard("farm-0") == told || r.members.FarmUnheard() == told {
			t.Errorf("if the dispatcher says that it has no builders (%v), the farm may still be at work: %v", told, r.UsedUnheard("farm-0"))
		}
	}
}

func TestADeadFarmDoesNotKeepADeadStoreFromBeingWrittenOff(t *testing.T) {
	r := diesInTurn(t, func(r *rig, d time.Duration) {
		for range d / TickPeriod {
			r.pass(TickPeriod)
			r.Heard(&nodeapi.Heartbeat{Node: site.Node{Role: site.Readout}, NoBuilders: true}, r.clock)
		}
	})
	if len(r.members.Indexes(site.Store, false)) == 0 {
		t.Errorf("no store is written off, and %v are awaited", r.Status(r.clock).Backlog.Awaited)
	}
}
