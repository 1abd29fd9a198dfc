package ledger

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/custody"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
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
				if task != nil && len(task.Terms) > 0 && task.Terms[0].Block == 1 && r.menus.Sets[task.Terms[0].Payloads["v1"]][0].Hash != "" {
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
		for range 2 * custody.WitnessWait / TickPeriod {
			r.pass(TickPeriod)
			task := r.Ledger.Lease(nodeapi.LeaseRequest{Node: "farm-0", Refused: refused}, r.clock)
			if task != nil && len(task.Terms) > 0 && task.Terms[0].Block == 1 && r.menus.Sets[task.Terms[0].Payloads["v1"]][0].Hash != "" {
				refused = append(refused, conditions.WithStageTwo("v1", task.Terms[0].Payloads["v1"]))
				r.Ledger.Fail(nodeapi.Failure{Lease: task.Lease, Menu: refused[len(refused)-1], Declined: declined}, r.clock)
			} else if task != nil {
				r.must(r.finish(task))
			}
		}
		r.wantUsed(want)
	}
}

// workRefusing runs stage two with a full buffer, on a farm that refuses payload b. It returns the set that decided block 1.
func (r *gateRig) workRefusing(declined ...string) (used conditions.Set) {
	var refused []string
	for range 2 * custody.WitnessWait / TickPeriod {
		r.NoteLoads([]model.Load{{Resource: model.BufferResource, Load: 1}}, r.clock)
		r.pass(TickPeriod)
		task := r.Ledger.Lease(nodeapi.LeaseRequest{Node: "farm-0", Refused: refused}, r.clock)
		if task == nil {
			continue
		}
		if len(task.Terms) > 0 && task.Terms[0].Block == 1 {
			set := r.menus.Sets[task.Terms[0].Payloads["v1"]]
			if slices.ContainsFunc(set, func(p conditions.Payload) bool { return p.Hash == hashOf("b") }) {
				refused = append(refused, conditions.WithStageTwo("v1", set.ID()))
				r.Ledger.Fail(nodeapi.Failure{Lease: task.Lease, Menu: refused[len(refused)-1], Declined: declined}, r.clock)
				continue
			}
			used = set
		}
		r.must(r.finish(task))
	}
	return used
}

func TestARefusedPayloadCostsABlockNoneOfItsOthers(t *testing.T) {
	for _, declined := range [][]string{nil, {hashOf("b")}, {hashOf("a"), hashOf("b")}} {
		r := newGateRig(t, waitForever, conditions.Rule{Name: "gains", ReadIn: [2]bool{false, true}, Wait: true})
		r.parkBlocks(2, 1, false)
		r.give("a", 1, ids.One(0))
		r.store("b", 0, 1)
		_, err := r.GivePayload("job", userapi.GivePayload{Name: "gains", Run: 1, Blocks: ids.One(0), Hash: hashOf("b")}, r.clock)
		r.must(err)
		if used := r.workRefusing(declined...); len(used) != 2 || used[0].Hash != hashOf("a") || used[1].Hash != "" {
			t.Errorf("after an algorithm has declined %d payloads, the block used %v", len(declined), used)
		}
	}
}

func TestARunPassesOverOnlyTheLatePayloadThatItRefuses(t *testing.T) {
	r := newGateRig(t, noWait, conditions.Rule{Name: "gains", ReadIn: [2]bool{false, true}})
	r.beginRun(1)
	r.parkBlocks(2, 1, false)
	r.pass(time.Second)
	r.give("a", 1, ids.Range{})
	r.store("b", 0, 1)
	_, err := r.GivePayload("job", userapi.GivePayload{Name: "gains", Run: 1, Hash: hashOf("b")}, r.clock)
	r.must(err)
	if used := r.workRefusing(hashOf("a"), hashOf("b")); len(used) != 2 || used[0].Hash != hashOf("a") || used[1] != (conditions.Payload{Name: "gains"}) {
		t.Errorf("the block used %v", used)
	}
}

func TestARunPassesOverSeveralLatePayloadsThatItRefuses(t *testing.T) {
	r := newGateRig(t, noWait)
	r.beginRun(2)
	r.parkBlocks(3, 1, false)
	r.pass(3 * time.Second)
	at := r.fills.Get(1).Spot(2)
	for block, letter := range []string{"a", "b"} {
		r.give(letter, 1, ids.One(uint64(block)))
		r.gates.NoteDeclined("v1", []string{hashOf(letter)})
		r.gates.GiveUp(at, "v1", func(set conditions.Set) bool { return set[0].Hash != "" })
		if got, waits := r.gates.RangeFor(at, noWait); got.Hash != "" || waits {
			t.Errorf("after payload %s, the block gets %+v", letter, got)
		}
	}
}

func TestAMenuThatWaitsKeepsItsFallbackInAnotherMenusBlock(t *testing.T) {
	r := newGateRig(t, noWait)
	waits := conditions.Rule{Name: "alignment", ReadIn: [2]bool{false, true}, Wait: true, FallbackToDefault: true}
	r.PutMenu("op", model.Menu{Version: "v2", Conditions: []conditions.Rule{waits}}, r.clock)
	r.parkBlocks(2, 1, false)
	r.give("a", 1, ids.One(0))
	if got := r.gates.RangesFor(r.fills.Get(1).Spot(1), []string{"v1", "v2"}); len(got) != 1 || got[0].State != model.FellBack || got[0].Hash != "" {
		t.Errorf("the block gets %+v", got)
	}
}

func TestAGivenPayloadThatTheBlocksReleaseDeclinesCausesNoDeadTime(t *testing.T) {
	r := newGateRig(t, waitForever)
	r.parkBlocks(2, 1, false)
	r.give("b", 1, ids.Range{})
	r.workRefusing(hashOf("b"))
	r.wantUsed("b -!")
}

func TestAPayloadIsTriedWithEveryReleaseThatItWouldReach(t *testing.T) {
	r := newGateRig(t, waitForever)
	r.fills.Get(1).Evidence.ClockIsSound = true
	r.parkBlocks(1, 1, false)
	r.PutMenu("op", model.Menu{Version: "v2", Releases: []string{"new"}, Conditions: []conditions.Rule{waitForever}}, r.clock)
	_, err := r.SwitchMenu("op", "v2", r.clock)
	r.must(err)
	r.store("a", 0, 1)
	for blocks, want := range map[ids.Range]int{{}: 2, ids.One(0): 1, {First: 100, End: 200}: 1} {
		if trials, err := r.VersionsToTry(userapi.GivePayload{Name: "alignment", Run: 1, Blocks: blocks, Hash: hashOf("a")}, r.clock); len(trials) != want {
			t.Errorf("for the blocks %v, got %v and %v", blocks, trials, err)
		}
	}
}

func TestATailHandsNothingOnToANumberThatIsSpokenFor(t *testing.T) {
	r := newGateRig(t, waitForever)
	r.parkBlocks(1, 1, false)
	r.give("a", 2, ids.Range{})
	r.give("b", 4, ids.Range{})
	tail := r.gates.BeginUnasked(timeline.RunRecord{Fill: 1, First: 1, Marked: 1, Menu: "v1", Tail: true})
	r.wantRanges(tail.Number+1, "0-end given a")
	r.wantRanges(tail.Number+3, "0-end given b")
}
