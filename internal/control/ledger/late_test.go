package ledger

import (
	"reflect"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/custody"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
)

// drainLate runs stage two until a late run has had time to end.
func (r *rig) drainLate() {
	r.Helper()
	r.drain(0, 2)
	r.pass(timeline.LateQuiet)
	r.drain(0, 2)
}

// finishedAt has run 1 end and drain at an ID, which may lie within a block.
func finishedAt(t *testing.T, end uint64) *rig {
	r := newRig(t, 2)
	report := nodeapi.BlockReport{Fill: 1, Ended: true, Front: model.Front{NextID: end, BeamNs: int64(end) * 1e9 / blockIDs}}
	for _, p := range span(0, end) {
		report.Total++
		report.Blocks = append(report.Blocks, model.BlockCut{Block: p.Block, First: p.IDs[0].First, End: p.IDs[0].End, Menu: "v1"})
	}
	if end > 0 {
		r.park(span(0, end), 0, 1)
	}
	_, err := r.ReportBlocks(report, r.clock)
	r.must(err)
	r.drain(0, 1)
	return r
}

func TestIDsPastAFinishedRunAreDecidedInALateRun(t *testing.T) {
	for name, c := range map[string]struct {
		end      uint64
		late     []model.Part
		blocks   uint64
		offsetNs int64
	}{
		"after a stop":            {200, span(150, 420), 3, 2e9},
		"within the last block":   {150, span(150, 420), 4, 1e9},
		"incomplete":              {200, graded(parcel.ProvisionalIncomplete, span(200, 420)), 3, 2e9},
		"dead time":               {200, provisional(span(200, 420)), 3, 2e9},
		"marked in another way":   {200, []model.Part{{Fill: 1, IDs: ids.Of(ids.Range{First: 100, End: 420})}}, 1, 2e9},
		"in a fill without block": {0, span(0, 420), 5, 0},
	} {
		t.Run(name, func(t *testing.T) {
			damaged := uint64(0)
			if c.late[0].Grade == parcel.ProvisionalDead {
				damaged = c.blocks
			}
			for step := range 12 { // the leader changes at any moment
				r := finishedAt(t, c.end)
				r.fills.Get(1).Schedule.Masks = []model.MaskChange{{FromID: 300, Boards: parcel.SetOf(1)}} // given just before the stop
				r.fills.Save(r.fills.Get(1))
				run, blocks := r.Runs()[0], r.blocks(1)
				r.park(c.late, 4, 5)
				r.pass(time.Duration(step*step) * TickPeriod / 2)
				r.elect()
				r.drainLate()
				runs := r.wantRuns(ids.Range{End: c.end}, ids.Range{First: c.end, End: 420})
				if !reflect.DeepEqual(runs[0], run) || !reflect.DeepEqual(r.blocks(1), blocks) {
					t.Fatalf("run 1 was %+v, and is %+v", run, runs[0])
				}
				if late := runs[1]; !late.Late || late.Fill != 1 || late.Complete+late.Damaged != c.blocks || late.Damaged != damaged || late.OffsetNs != c.offsetNs {
					t.Fatalf("the late run is %+v", late)
				}
				if r.wantInHistory("run opened", "run 2"); r.LateRun(r.clock).Number != 2 || r.LateRun(r.clock.Add(custody.LateNews)) != nil {
					t.Errorf("control announces %+v", r.LateRun(r.clock))
				}
				r.wantOnlyArchives()
			}
		})
	}
}

func TestALateRunIsNoDefaultAndHoldsUpNoStart(t *testing.T) {
	r := finishedAt(t, 200)
	r.park(span(200, 250), 4, 5)
	r.pass(time.Second)
	stopped, err := r.StopRun("op", 0, r.clock)
	if runs := r.Runs(); len(runs) != 2 || runs[1].Ended || !runs[0].Drained || r.Status(r.clock).Run.Number != 1 || stopped.Number != 1 || err != nil {
		t.Fatalf("the runs are %+v, and a stop gave %+v, %v", runs, stopped, err)
	}
	if fill := r.start("three"); fill.Number != 3 || len(r.Orders().Open) != 1 {
		t.Errorf("the next fill is %+v, and the orders %+v", fill, r.Orders())
	}
	r.drainLate()
	r.park(span(250, 330), 4, 5)
	r.drainLate()
	if next, err := r.StartRun("op", userapi.StartRun{Token: "five", Next: true}, nil, r.clock); err != nil || next.Number != 5 {
		t.Fatalf("`run next` gave %+v, %v", next, err)
	}
	r.pass(time.Second)
	r.restore(nil)
	r.recover()
	runs := r.Runs()
	if again := runs[3]; !again.Late || !again.Drained || again.IDs != (ids.Range{First: 250, End: 330}) || again.OffsetNs != 2e9 || runs[1].IDs.End != 250 || runs[4].Fill != 3 {
		t.Errorf("the runs are %+v", runs)
	}
}

func TestALateRunStaysOpenWhileADispatcherHasMoreForIt(t *testing.T) {
	r := finishedAt(t, 200)
	r.park(span(200, 250), 4, 5)
	for range 4 * timeline.LateQuiet / time.Second {
		r.pass(time.Second)
		_, err := r.ReportBlocks(nodeapi.BlockReport{Fill: 1, Front: model.Front{NextID: 400}}, r.clock)
		r.must(err)
	}
	r.park(span(250, 400), 4, 5)
	r.drainLate()
	r.wantRuns(ids.Range{End: 200}, ids.Range{First: 200, End: 400})
}

// The fill ends while the only stores with the result are silent, so the offer is older than the end.
func TestAnOfferThatWaitedThroughTheFillsEndGoesToTheLateRun(t *testing.T) {
	r := newRig(t, 2)
	r.cut(2, false)
	r.park(span(0, 200), 0, 1)
	r.drain(0, 1)
	for _, d := range r.disks {
		d.failing = true
	}
	r.park(span(200, 230), 5)
	r.pass(time.Second)
	r.silence(5)
	r.end(2)
	r.drain(0, 1)
	r.wantRuns(ids.Range{End: 200})
	for _, d := range r.disks {
		d.failing, d.silent = false, false
	}
	r.drainLate()
	r.drainLate()
	r.wantRuns(ids.Range{End: 200}, ids.Range{First: 200, End: 230})
}

// No readout reported blocks 2 to 4, and the claims leave out the end of block 2 and all of block 3.
func TestAResultForAGapBetweenClaimsIsDecidedWhateverBlockItsSheetHas(t *testing.T) {
	for name, late := range map[string]bool{"at a fill's end": false, "in a late run": true} {
		t.Run(name, func(t *testing.T) {
			r, want := newRig(t, 2), []ids.Range{{End: 500}}
			if late {
				r, want = finishedAt(t, 200), []ids.Range{{End: 200}, {First: 200, End: 500}}
			} else {
				r.cut(2, true)
				r.park(span(0, 200), 0, 1)
			}
			r.cutOffReadout()
			r.park(append(span(200, 250), span(400, 500)...), 0, 1)
			r.drainLate()
			r.elect()
			r.park(graded(parcel.ProvisionalIncomplete, span(250, 400)), 4, 5)
			r.drainLate()
			if fill := model.JoinRuns(r.wantRuns(want...)); fill.Totals.Rejected != 500 || fill.Damaged > 0 {
				t.Errorf("the fill is %+v", fill)
			}
			r.wantOnlyArchives()
		})
	}
}
