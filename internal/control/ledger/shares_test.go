package ledger

import (
	"maps"
	"reflect"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

func TestAClosedBlockHasTheMenusOfItsSheets(t *testing.T) {
	r := newRig(t, 2)
	r.PutMenu("op", model.Menu{Version: "v2", Streams: []string{"muons", "jets"}}, r.clock)
	r.cut(2, true)
	r.park(span(0, 200), 0, 1)
	r.pass(time.Second)
	byBlock := [][]model.Share{
		{{Setting: parcel.Setting{Menu: "v2", Level: 3}, Counts: parcel.Counts{Saved: 100, Streams: []uint64{100}}}},
		{{Setting: parcel.Setting{Menu: "v2"}, Counts: parcel.Counts{Saved: 70, Streams: []uint64{30, 40}}}, {Setting: parcel.Setting{Menu: "v1"}, Counts: parcel.Counts{Saved: 30, Streams: []uint64{10, 20}}}},
	}
	for task := r.Lease("farm-0", r.clock); task != nil; task = r.Lease("farm-0", r.clock) {
		commit, _ := r.perform(task, 0, 1)
		if task.Kind == nodeapi.Archive {
			commit.Shares, commit.Counts = byBlock[task.Block], model.SumOf(byBlock[task.Block])
		}
		r.must(r.Commit(commit, r.clock))
	}
	r.elect()
	r.wantStates(model.Complete, model.Complete)
	for i, b := range r.blocks(1) {
		if !reflect.DeepEqual(b.EveryShare(), byBlock[i]) || b.Menu != "v2" {
			t.Errorf("block %d is %+v", i, b)
		}
	}
	if got := r.Runs()[0].Totals; got.Saved != 200 || !maps.Equal(got.Streams, map[string]uint64{"charm": 10, "muons": 150, "jets": 40}) {
		t.Errorf("the totals are %+v", got)
	}
}
