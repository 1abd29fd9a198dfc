package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/nodeapi"
)

func TestADrainOfNodesThatHaveAllRestartedAwaitsAnotherRestart(t *testing.T) {
	r, names := newRig(t, 1), []string{"store-0", "store-3"}
	for _, step := range []struct{ first, second, awaited uint64 }{{1, 1, 1}, {2, 1, 1}, {2, 2, 2}} {
		r.Heard(&nodeapi.Heartbeat{Node: r.disks[0].node, Boot: step.first}, r.clock)
		r.Heard(&nodeapi.Heartbeat{Node: r.disks[3].node, Boot: step.second}, r.clock)
		r.must(r.Drain("op", names, time.Hour, r.clock))
		if got := r.members.StoreAt(0).Drain.Boot; got != step.awaited {
			t.Errorf("at %+v, the drain awaits the end of process %d", step, got)
		}
	}
}
