package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/custody"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

func TestACrashDoesNotWaitForANodeWhoseTasksAllFail(t *testing.T) {
	killer := nodeapi.EventRef{Fill: 1, ID: 7}
	r, task := leased(t, 2)
	r.Ledger.Fail(nodeapi.Failure{Lease: task.Lease, Crashes: []nodeapi.EventRef{killer}}, r.clock)
	began := r.clock
	for task = nil; task == nil && r.clock.Sub(began) < 3*custody.WitnessWait; task = r.Lease("farm-0", r.clock) {
		r.pass(time.Second)
		if doomed := r.Lease("farm-1", r.clock); doomed != nil {
			r.Ledger.Fail(nodeapi.Failure{Lease: doomed.Lease, Reason: "no store answers"}, r.clock)
		}
	}
	if task == nil || !task.Confirms(killer, "farm-0") || r.clock.Sub(began) < custody.WitnessWait {
		t.Errorf("the working node gets %+v after %v", task, r.clock.Sub(began))
	}
}
