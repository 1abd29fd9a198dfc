package stagetwo

import (
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

// The node cannot know whether the event or its own machine is to blame.
func TestAPanicAmongSoundEventsNeedsASecondNodesWord(t *testing.T) {
	n, poison, event := start(t), toy{Pt: []float64{30}, Fault: menutest.Panic}, nodeapi.EventRef{Fill: 1, ID: 3}
	lines := menutest.Hard.Union(menutest.Soft)
	first := do[nodeapi.Commit](n, toJudge(n.put(n.built(1, 0, span(0, 9), parcel.Parked, map[uint64]toy{3: poison, 4: wanted}))))
	o := n.read(first)
	o.expect(1, 3, parcel.Outcome{Reason: parcel.Suspect, Failed: lines}, false, poison.Bytes(1, 3))
	o.expect(1, 4, saved, false, wanted.Bytes(1, 4))
	for _, task := range []nodeapi.Task{suspectsOf(first), suspectsOf(first, nodeapi.Crash{EventRef: event, Nodes: []string{"farm-0"}})} {
		if failure := do[nodeapi.Failure](n, task); !slices.Equal(failure.Crashes, []nodeapi.EventRef{event}) {
			t.Errorf("one node reported %+v", failure)
		}
	}
	o = n.read(do[nodeapi.Commit](n, suspectsOf(first, nodeapi.Crash{EventRef: event, Nodes: []string{"farm-1"}})))
	o.expect(1, 3, parcel.Outcome{Reason: parcel.Debug, Failed: lines}, false, poison.Bytes(1, 3))
}

func TestASecondNodesWordOnOnePanicDoesNotConfirmTheOthers(t *testing.T) {
	n, poison := start(t), toy{Fault: menutest.Panic}
	first := do[nodeapi.Commit](n, toJudge(n.put(n.built(1, 0, span(0, 9), parcel.Parked, map[uint64]toy{3: poison, 4: poison, 5: poison}))))
	events := []nodeapi.EventRef{{Fill: 1, ID: 3}, {Fill: 1, ID: 4}, {Fill: 1, ID: 5}}
	var confirmed []nodeapi.Crash
	for _, event := range events {
		if got := do[nodeapi.Failure](n, suspectsOf(first, confirmed...)).Crashes; !slices.Equal(got, events) {
			t.Errorf("with %d panics confirmed it reported %v", len(confirmed), got)
		}
		confirmed = append(confirmed, nodeapi.Crash{EventRef: event, Nodes: []string{"farm-1"}})
	}
	if left := do[nodeapi.Commit](n, suspectsOf(first, confirmed...)).Suspects; len(left) > 0 {
		t.Errorf("with all confirmed, %v are still suspects", left)
	}
}

func TestASoundNodeDecidesAnEventOnWhichAnotherPanicked(t *testing.T) {
	n := start(t)
	result := n.built(1, 0, span(3, 4), parcel.Suspect, map[uint64]toy{3: wanted})
	result.Sheet.Verdicts[0].Failed = menutest.Hard
	task := toJudge(n.put(result))
	task.Suspects, task.Crashes = true, []nodeapi.Crash{{EventRef: nodeapi.EventRef{Fill: 1, ID: 3}, Nodes: []string{"farm-1"}}}
	n.read(do[nodeapi.Commit](n, task)).expect(1, 3, saved, false, wanted.Bytes(1, 3))
}
