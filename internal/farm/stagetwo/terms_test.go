package stagetwo

import (
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

func TestACommitSaysInWhichBlocksItHasDecidedEvents(t *testing.T) {
	n := start(t)
	task := toJudge(n.put(
		n.built(1, 0, span(0, 5), parcel.Parked, nil),
		n.built(1, 1, span(5, 9), parcel.Parked, map[uint64]toy{7: wanted}),
		n.built(1, 2, span(9, 12), parcel.Parked, map[uint64]toy{10: wanted}),
	))
	task.Terms = []nodeapi.BlockTerms{{Fill: 1}, {Fill: 1, Block: 1}, {Fill: 1, Block: 2, Leave: true}}
	commit := do[nodeapi.Commit](n, task)
	if worked := commit.Decided; len(worked) != 1 || worked[0].Block != 1 {
		t.Errorf("it has worked on %v", worked)
	}
}
