package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// newTwoMenuRig has decided block 0 with a payload, and leased both segments of block 1, which has none. Menu v2 waits.
func newTwoMenuRig(t *testing.T) (r *gateRig, first, second *nodeapi.Task) {
	r = newGateRig(t, noWait)
	r.PutMenu("op", model.Menu{Version: "v2", Conditions: []conditions.Rule{waitForever}}, r.clock)
	r.parkBlocks(2, 2, false)
	r.give("a", 1, ids.One(0))
	var tasks []*nodeapi.Task
	for range 50 {
		if task := r.Lease("farm-0", r.clock); task != nil && task.Kind == nodeapi.Judge && task.Terms[0].Block == 1 {
			tasks = append(tasks, task)
		} else if task != nil {
			r.must(r.finish(task))
		}
		if len(tasks) == 2 {
			return r, tasks[0], tasks[1]
		}
		r.pass(TickPeriod)
	}
	t.Fatal("block 1 was not leased")
	return nil, nil, nil
}

func TestAMenuThatWaitsHoldsUpItsBlocksOtherSegments(t *testing.T) {
	r, first, second := newTwoMenuRig(t)
	r.Ledger.Fail(nodeapi.Failure{Lease: first.Lease, Unforeseen: "v2"}, r.clock)
	if r.finish(second) == nil {
		t.Error("the other segment has fixed the block's payload")
	}
	r.work(3 * time.Second)
	r.wantUsed("a .")
	r.wantRanges(1, "0 given a, 1 waiting -")
	r.give("b", 1, ids.One(1))
	r.work(3 * time.Second)
	r.wantUsed("a b")
}

func TestAMenuThatCanNoLongerWaitIsMarkedAsFallenBack(t *testing.T) {
	r, first, second := newTwoMenuRig(t)
	r.must(r.finish(second))
	r.Ledger.Fail(nodeapi.Failure{Lease: first.Lease, Unforeseen: "v2"}, r.clock)
	r.pass(time.Second)
	task := r.Lease("farm-0", r.clock)
	for menu, marked := range map[string]bool{"v1": false, "v2": true} {
		if got := r.menus.Sets[task.Terms[0].Payloads[menu]][0]; got.Hash != hashOf("a") || got.FellBack != marked {
			t.Errorf("menu %s gets %+v", menu, got)
		}
	}
	if r.must(r.finish(task)); r.payloads.LastFallback.Blocks != ids.One(1) {
		t.Errorf("the last fallback is %+v", r.payloads.LastFallback)
	}
}

func TestATailThatHasBegunWithAGivenPayloadHasNotFallenBack(t *testing.T) {
	r := newGateRig(t, waitForever)
	r.give("a", 1, ids.Range{First: 1, End: model.ToRunsEnd})
	r.park(span(blockIDs, blockIDs+1), 0, 1)
	r.work(3 * time.Second)
	r.fills.Get(1).TailFrom = 1
	r.park(span(0, blockIDs), 2, 3)
	r.park(span(blockIDs+1, 2*blockIDs), 1, 2)
	r.cut(2, true)
	r.work(5 * time.Second)
	r.wantUsed(". a")
	r.wantComplete(2, 1)
}
