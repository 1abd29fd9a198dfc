package ledger

import (
	"errors"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

// readout-1 went past the stop, and was cut off again when only some of those IDs had been built.
func TestAGapPastTheReadoutsEndWaitsForTheReadoutThatMayHoldIt(t *testing.T) {
	for name, c := range map[string]struct {
		then func(*rig)
		dead uint64
	}{
		"it returns": {then: func(r *rig) { r.park(graded(parcel.ProvisionalIncomplete, span(250, 280)), 4, 5) }},
		"it has lost them": {dead: 30, then: func(r *rig) {
			r.Heard(&nodeapi.Heartbeat{Node: site.Node{Role: site.Readout, Index: 1}, FillsEnded: 1}, r.clock)
		}},
		"it is recorded as absent": {dead: 30, then: func(r *rig) { r.stand("readout-1", model.Absent) }},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			r.readoutsUnheard = true
			r.park(append(span(0, 250), span(280, 300)...), 0, 1)
			r.report(nodeapi.BlockReport{Fill: 1, Ended: true, Total: 2, Front: model.Front{NextID: 200}, Blocks: []model.BlockCut{{End: 100}, {Block: 1, First: 100, End: 200}}})
			r.Heard(&nodeapi.Heartbeat{Node: site.Node{Role: site.Readout}, FillsEnded: 1}, r.clock)
			r.pass(time.Minute)
			r.drainLate()
			if run := r.Runs()[0]; run.Ended || run.Damaged > 0 {
				t.Fatalf("the run has not waited: %+v", run)
			}
			c.then(r)
			r.drainLate()
			if run := r.wantRuns(ids.Range{End: 300})[0]; !run.Drained || run.Totals.DeadTime != c.dead {
				t.Errorf("the run is %+v", run)
			}
		})
	}
}

// cutOffReadout has readout-1 fall silent with whatever it holds, and the operator go on without it.
func (r *rig) cutOffReadout() {
	r.readoutCutOff = true
	r.stand("readout-1", model.Absent)
}

// endWithAGap finishes run 1, of which IDs 250 to 280 lie past the readouts' end and have no result.
func (r *rig) endWithAGap() model.Block {
	r.park(append(span(0, 250), span(280, 300)...), 0, 1)
	r.report(nodeapi.BlockReport{Ended: true, Total: 2, Front: model.Front{NextID: 200}, Blocks: []model.BlockCut{{End: 100}, {Block: 1, First: 100, End: 200}}})
	r.drainLate()
	return r.blocks(1)[2]
}

// A builder had those IDs, and found no room for them until the run had finished.
func TestALateAttemptPastTheReadoutsEndRevisesItsBlock(t *testing.T) {
	for _, powerCuts := range []bool{false, true} {
		r := newRig(t, 2)
		powerCut := func() {
			for _, d := range r.disks {
				if powerCuts {
					d.restart()
				}
			}
		}
		r.pass(3 * time.Second)
		powerCut()
		before := r.endWithAGap()
		r.elect()
		r.park(span(250, 280), 0, 1)
		powerCut()
		r.drainLate()
		if !before.Freeable() || before.Counts.DeadTime != 30 {
			t.Errorf("with power cuts: %v, the block was %+v", powerCuts, before)
		}
		r.wantBlock(2, model.Complete, 0, 1)
	}
}

func TestAResultPastTheReadoutsEndThatOldDisksHidWinsItsGap(t *testing.T) {
	r := newRig(t, 2)
	r.pass(3 * time.Second)
	r.disks[0].restart()
	r.disks[2].restart()
	r.endWithAGap()
	for _, d := range []*disk{r.disks[0], r.disks[2]} {
		d.files[segment.ID{Name: 99, Bytes: 1}] = &file{parts: span(250, 280)}
		d.restart()
	}
	r.drainLate()
	r.wantStates(model.Complete, model.Complete, model.Complete)
}

func TestABlockThatAnAbsentReadoutOpensAgainWasNeverCalledFinal(t *testing.T) {
	r := newRig(t, 2)
	r.cutOffReadout()
	if b := r.endWithAGap(); b.State != model.Damaged || b.Freeable() {
		t.Fatalf("without its events the block is %+v", b)
	}
	r.park(span(250, 280), 0, 1)
	r.drainLate()
	r.wantStates(model.Complete, model.Complete, model.Complete)
	r.wantInHistory("block reopened", "block 2")
}

func TestBlockCloseGivesUpWhatAnAbsentReadoutMayHoldPastTheEnd(t *testing.T) {
	r := newRig(t, 2)
	r.cutOffReadout()
	r.endWithAGap()
	r.pass(time.Minute) // the block is filed
	err := catalog.ErrAgain
	for try := 0; try < 50 && errors.Is(err, catalog.ErrAgain); try++ {
		err = r.CloseBlock("op", userapi.CloseBlock{Run: 1, Block: 2}, r.clock)
		r.pass(TickPeriod)
	}
	r.must(err)
	r.elect()
	if r.drainLate(); !r.blocks(1)[2].Freeable() {
		t.Errorf("the block is still %+v", r.blocks(1)[2])
	}
	r.wantBlock(2, model.Damaged, 30, 0)

	r.park(span(250, 280), 0, 1) // until the block is freed, its dead time yields like any other
	r.drainLate()
	r.wantBlock(2, model.Complete, 0, 1)
}
