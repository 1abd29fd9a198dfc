package stagetwo

import (
	"reflect"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

func TestANodeLeavesTheEventsOfAMenuThatItCannotRunToAnother(t *testing.T) {
	n := start(t)
	foreign := n.built(1, 1, span(9, 12), parcel.Unjudged, map[uint64]toy{10: wanted})
	foreign.Sheet.Menu = "0123456789abcdef"
	task := toJudge(n.put(n.built(1, 0, span(0, 9), parcel.Parked, map[uint64]toy{3: wanted}), foreign))
	task.Partial = true
	commit := do[nodeapi.Commit](n, task)
	o := n.read(commit)
	o.expect(1, 3, saved, false, wanted.Bytes(1, 3))
	o.expect(1, 10, parcel.Outcome{Reason: parcel.Unjudged}, false, wanted.Bytes(1, 10))
	if !reflect.DeepEqual(commit.Suspects, []model.Part{{Fill: 1, Block: 1, IDs: ids.Of(ids.One(10))}}) {
		t.Errorf("it leaves %v", commit.Suspects)
	}
	task = suspectsOf(commit)
	if task.Partial = true; do[nodeapi.Failure](n, task).Menu != foreign.Sheet.Menu {
		t.Error("a task of which it can do nothing does not name the menu")
	}
}

func TestEventsThatAnotherNodeLeftAreDecidedAsIfItHadNot(t *testing.T) {
	n := start(t)
	task := toJudge(n.put(n.built(1, 0, span(0, 5), parcel.Parked, map[uint64]toy{3: wanted}), n.built(1, 0, span(5, 9), parcel.Unjudged, map[uint64]toy{7: wanted})))
	task.Suspects = true
	o := n.read(do[nodeapi.Commit](n, task))
	o.expect(1, 3, saved, false, wanted.Bytes(1, 3))
	o.expect(1, 7, saved, true, wanted.Bytes(1, 7))
}
