package monitor

import "testing"

func TestAStallOfStageTwoEndsOnceAllItsWorkWaitsForAPayload(t *testing.T) {
	r := newRig(t)
	backlog := &r.ledger.Status.Backlog
	stalled := func() bool { raised, _ := r.logbook.Raised("stage2_stalled"); return raised }
	backlog.Segments, backlog.Waiting, backlog.Leases = 10, 9, 1
	if r.pass(20, nil); !stalled() {
		t.Fatal("a task that makes no progress is no stall")
	}
	backlog.Waiting, backlog.Leases = 10, 0
	for second := range 60 {
		if r.pass(1, nil); stalled() {
			t.Fatalf("after %d s, a wait for a payload is a stall", second)
		}
	}
}
