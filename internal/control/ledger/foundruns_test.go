package ledger

import (
	"reflect"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

// loseRunTwo takes a run of one block under a new menu, and has a recovery go on without it. It returns the run's blocks,
// and the function that brings back the stores' mirrors.
func loseRunTwo(r *rig, drain bool) (blocks []model.Block, bringBack func()) {
	r.finish()
	rollBack := r.mirrorsNow()
	r.PutMenu("op", model.Menu{Version: "v2", Text: []byte("second")}, r.clock)
	r.pass(time.Second)
	_, err := r.StartRun("op", userapi.StartRun{Token: "two", Menu: "v2", Rate: blockIDs, Block: time.Second}, nil, r.clock)
	r.must(err)
	r.pass(time.Second)
	beat, parts := nodeapi.Heartbeat{Node: site.Node{Role: site.Readout}, Knows: r.Orders().Epoch()}, span(0, blockIDs)
	parts[0].Fill = 2
	r.park(parts, 0, 1)
	cuts := []model.BlockCut{{End: blockIDs, Menu: "v2"}}
	_, err = r.ReportBlocks(nodeapi.BlockReport{Fill: 2, Ended: true, Total: 1, Blocks: cuts, Front: model.Front{NextID: blockIDs}}, r.clock)
	r.must(err)
	if r.pass(time.Second); drain {
		r.drain(0, 1)
	}
	blocks, putBack := r.blocks(2), r.mirrorsNow()
	rollBack()
	r.restore(nil)
	r.needsLoseData("readout-0 has taken a run 2", func() { r.Heard(&beat, r.clock) })
	return blocks, func() {
		putBack()
		for range 50 {
			if r.pass(TickPeriod); r.Recovered() != nil {
				r.restore(r.Recovered())
			}
		}
	}
}

func TestALostRunIsTakenBackWhenAMirrorThatHasItReturns(t *testing.T) {
	for _, goesOn := range []bool{false, true} {
		r := newRig(t, 2)
		before, bringBack := loseRunTwo(r, true)
		if goesOn {
			r.start("three")
			r.pass(time.Second)
		}
		bringBack()
		for range 2 { // the second time, from the new mirrors
			if lost := r.fills.lostRuns(); len(lost) > 0 || r.LostRunNews(r.clock) != nil {
				t.Fatalf("runs %v are lost, and the history is %+v", lost, r.History(0))
			}
			if after := r.blocks(2); !reflect.DeepEqual(after, before) || after[0].Archive.Segment.Kind != segment.Archive {
				t.Errorf("its blocks were %+v, and are %+v", before, after)
			}
			if menu, err := r.Menu("v2"); string(menu.Text) != "second" || goesOn != (len(r.fills.open()) == 1) {
				t.Errorf("its menu is %+v, %v, and the runs are %+v", menu, err, r.Runs())
			}
			r.wantOn(before[0].Archive.Segment, 0, 1)
			r.restore(nil)
			r.recover()
		}
	}
}

func TestALostRunWithABacklogIsTakenBack(t *testing.T) {
	r := newRig(t, 2)
	_, bringBack := loseRunTwo(r, false)
	bringBack()
	openbug.Expect(t, r.Runs()[1].Lost, "L9: a lost run that had not drained stays lost when its disks return")
}
