package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

func TestAPreviousPayloadThatTheFarmRefusesGivesWayToTheDefault(t *testing.T) {
	for _, wait := range []bool{true, false} {
		r := newGateRig(t, conditions.Rule{Name: "alignment", ReadIn: [2]bool{false, true}, Wait: wait})
		r.parkBlocks(2, 1, false)
		r.give("a", 1, ids.One(0))
		var refused []string
		work := func(load float64) {
			for range 20 * time.Second / TickPeriod {
				r.NoteLoads([]model.Load{{Resource: model.BufferResource, Load: load}}, r.clock)
				r.pass(TickPeriod)
				task := r.Ledger.Lease(nodeapi.LeaseRequest{Node: "farm-0", Refused: refused}, r.clock)
				if task != nil && len(task.Terms) > 0 && task.Terms[0].Block == 1 && r.menus.sets[task.Terms[0].Payloads["v1"]][0].Hash != "" {
					refused = append(refused, conditions.WithStageTwo("v1", task.Terms[0].Payloads["v1"]))
					r.Ledger.Fail(nodeapi.Failure{Lease: task.Lease, Menu: refused[len(refused)-1]}, r.clock)
				} else if task != nil {
					r.must(r.finish(task))
				}
			}
		}
		work(0)
		r.wantUsed("a .")
		work(1)
		r.wantUsed("a -!")
	}
}

func TestAnOlderRunsLatePayloadDoesNotHoldUpARunThatDeclinesIt(t *testing.T) {
	for want, declined := range map[string][]string{"a -": {hashOf("a")}, "a .": nil} { // in the second, the farm may only have failed to fetch it
		r := newGateRig(t, noWait)
		r.beginRun(1)
		r.parkBlocks(2, 1, false)
		r.pass(time.Second)
		r.give("a", 1, ids.Range{})
		var refused []string
		for range 2 * witnessWait / TickPeriod {
			r.pass(TickPeriod)
			task := r.Ledger.Lease(nodeapi.LeaseRequest{Node: "farm-0", Refused: refused}, r.clock)
			if task != nil && len(task.Terms) > 0 && task.Terms[0].Block == 1 && r.menus.sets[task.Terms[0].Payloads["v1"]][0].Hash != "" {
				refused = append(refused, conditions.WithStageTwo("v1", task.Terms[0].Payloads["v1"]))
				r.Ledger.Fail(nodeapi.Failure{Lease: task.Lease, Menu: refused[len(refused)-1], Declined: declined}, r.clock)
			} else if task != nil {
				r.must(r.finish(task))
			}
		}
		r.wantUsed(want)
	}
}

func TestATailHandsNothingOnToANumberThatIsSpokenFor(t *testing.T) {
	r := newGateRig(t, waitForever)
	r.parkBlocks(1, 1, false)
	r.give("a", 2, ids.Range{})
	r.give("b", 4, ids.Range{})
	tail := r.gates.beginUnasked(runRecord{Fill: 1, First: 1, Marked: 1, Menu: "v1", Tail: true})
	r.wantRanges(tail.Number+1, "0-end given a")
	r.wantRanges(tail.Number+3, "0-end given b")
}
