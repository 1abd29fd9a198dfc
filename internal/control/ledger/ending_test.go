package ledger

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

func (r *rig) wantGone(block int, want ...ids.Range) {
	r.Helper()
	if gone := r.blocks(1)[block].Gone; !slices.Equal(gone, ids.Of(want...)) {
		r.Fatalf("block %d lacks %v, want %v", block, gone, want)
	}
}

func TestARunReachesAsFarAsAnyResultWhateverTheReadoutsRemember(t *testing.T) {
	for name, report := range map[string]nodeapi.BlockReport{
		"nothing":       {},
		"one block":     {Total: 1, Blocks: []model.BlockCut{{End: 100}}},
		"a short block": {Total: 2, Blocks: []model.BlockCut{{End: 100}, {Block: 1, First: 100, End: 120}}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			r.park(span(0, 150), 0, 1)
			r.drain(0, 1)
			r.park(span(150, 210), 2) // its other copy is lost
			r.park(span(230, 250), 0, 1)
			report.Fill, report.Ended = 1, true
			_, err := r.ReportBlocks(report, r.clock)
			r.must(err)
			if r.elect(); r.Runs()[0].Ended || !r.Orders().Fill.Ended {
				t.Fatal("the run's end is told before the stores are asked, or kept from the readouts")
			}
			r.drain(0, 1)
			r.wantStates(model.Complete, model.Complete, model.Damaged)
			r.wantGone(2)
			if run := r.Runs()[0]; !run.Drained || run.IDs != (ids.Range{End: 250}) || run.Totals.Rejected != 230 || run.Totals.DeadTime != 20 {
				t.Fatalf("the run is %+v", run)
			}
			r.wantOnlyArchives()
		})
	}
}

func TestARunsEndWaitsForAStoreThatMayHaveItsLastResults(t *testing.T) {
	r := newRig(t, 2)
	r.park(span(0, 100), 0, 2)
	r.disks[0].wipe()
	r.disks[2].silent = true
	r.end(0)
	r.pass(time.Hour)
	r.wantAwaited("store-2")
	r.start("the next run need not wait")
	r.disks[2].silent = false
	r.drain(0, 1)
	r.wantStates(model.Complete)
}

func TestAnOperatorClosesABlockWhoseResultsAreGone(t *testing.T) {
	r := newRig(t, 2)
	r.cut(2, false)
	r.park(span(40, 200), 0, 1)
	r.drain(0, 1)
	r.wantStates(model.Open, model.Complete)
	r.park(span(30, 40), 2)
	r.must(r.CloseBlock("op", userapi.CloseBlock{Run: 1}, r.clock))
	r.elect()
	r.drain(0, 1)
	r.wantStates(model.Damaged, model.Complete)
	r.wantGone(0, ids.Range{End: 30})

	r.park(span(0, 30), 4, 5)
	r.drain(0, 1)
	r.wantStates(model.Complete, model.Complete)
	r.wantOnlyArchives()
}

func TestStoresThatWereWrittenOffBringTheirDecisionsBack(t *testing.T) {
	for _, judged := range []bool{false, true} {
		t.Run(fmt.Sprint("judged ", judged), func(t *testing.T) {
			r := newRig(t, 2)
			r.park(span(50, 150), 0, 1)
			if r.pass(time.Second); judged {
				r.drain(0, 1)
			}
			r.disks[0].silent, r.disks[1].silent = true, true
			r.pass(tracker.SilentAfter + time.Second)
			r.stand("store-0", model.Absent)
			r.stand("store-1", model.Absent)
			r.cut(2, true)
			r.park(append(span(0, 50), span(150, 200)...), 2, 3)
			r.end(2)
			r.drain(2, 3)
			r.wantStates(model.Damaged, model.Damaged)
			r.elect()
			r.pass(time.Second)
			r.wantAllFiledBut(1)

			r.stand("store-1", model.Present)
			r.disks[1].restart()
			r.drain(2, 3)
			r.elect()
			r.drain(2, 3)
			r.wantStates(model.Complete, model.Complete)
			if run := r.Runs()[0]; run.Complete != 2 || run.Damaged != 0 || run.Totals.Rejected != 200 || run.Totals.DeadTime != 0 || len(r.segments.Gone) != 0 {
				t.Fatalf("the run is %+v", run)
			}
			r.stand("store-0", model.Present)
			r.disks[0].restart()
			r.pass(2 * time.Second)
			r.wantOnlyArchives()
			r.wantInHistory("segments deleted", "fuller archive")
		})
	}
}

// wantAllFiledBut demands that only so many segments besides manifests have records.
func (r *rig) wantAllFiledBut(segments int) {
	r.Helper()
	if left := len(r.segments.ByID) - len(r.fills.List[0].Volumes); left != segments || len(r.fills.List[0].Blocks) != 0 {
		r.Fatalf("%d segments and %d blocks are not filed", left, len(r.fills.List[0].Blocks))
	}
}

// withoutStore2 has a provisional verdict count on block 0, whose released result is left only on a store that is written off.
func (r *rig) withoutStore2(grade parcel.Grade, awaited bool) (released segment.ID) {
	r.cut(1, true)
	released = r.park(span(0, 60), 0, 2)
	r.disks[0].wipe()
	r.disks[2].silent = true
	late := graded(grade, span(0, 100))
	if awaited {
		r.park(late, 1, 3)
	}
	r.pass(time.Minute)
	if r.stand("store-2", model.Absent); !awaited {
		r.park(late, 1, 3)
	}
	r.pass(time.Second)
	return released
}

func TestAResultThatDeadTimeDidNotWaitForBecomesTheDecision(t *testing.T) {
	for _, awaited := range []bool{false, true} {
		for _, closed := range []bool{false, true} {
			t.Run(fmt.Sprint("awaited ", awaited, ", closed ", closed), func(t *testing.T) {
				r := newRig(t, 2)
				r.withoutStore2(parcel.ProvisionalDead, awaited)
				if r.elect(); closed {
					r.drain(1, 3)
					r.wantStates(model.Damaged)
					r.wantGone(0)
					r.elect()
				}
				r.stand("store-2", model.Present)
				r.disks[2].restart()
				r.drain(1, 3)
				r.drain(1, 3)
				r.wantStates(model.Damaged)
				r.wantGone(0)
				if totals := r.Runs()[0].Totals; totals.Rejected != 60 || totals.DeadTime != 40 {
					t.Errorf("the run has %+v", totals)
				}
				r.wantOnlyArchives()
			})
		}
	}
}

func TestAResultBeatsALaterMaskIfAWipedDiskHasCastDoubt(t *testing.T) {
	r := newRig(t, 2)
	released := r.withoutStore2(parcel.ProvisionalMasked, true)
	r.drain(1, 3)
	r.wantStates(model.Damaged)
	r.stand("store-2", model.Present)
	r.disks[2].restart()
	if judged := r.judgedFrom(); judged[released] != 60 {
		t.Errorf("once the store is back, stage two judges %v", judged)
	}
	r.wantStates(model.Complete)
	r.wantOnlyArchives()
}

func TestAResultThatADecisionUnderALaterMaskDidNotWaitForIsKept(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, true)
	released := r.park(span(0, 60), 0, 2)
	delete(r.disks[0].files, released) // an old disk, which shows no loss and so casts no doubt
	r.disks[0].restart()
	r.disks[2].silent = true
	r.park(graded(parcel.ProvisionalMasked, span(0, 100)), 1, 3)
	r.pass(time.Minute)
	r.stand("store-2", model.Absent)
	r.drain(1, 3)
	before := r.blocks(1)[0].Archive.Segment
	r.stand("store-2", model.Present)
	r.disks[2].restart()
	r.drain(1, 3)
	if r.wantStates(model.Complete); r.blocks(1)[0].Archive.Segment != before {
		t.Error("a complete block has changed")
	}
	r.wantKept(0, 60)
}

// The store is wiped while the only other copy of a released parcel is in a file that is still open.
func TestNoAllClearComesBeforeUnclaimedDataIsOnTwoRacks(t *testing.T) {
	for name, allClear := range map[string]func(r *rig) func() bool{
		"the alarm": func(r *rig) func() bool {
			r.disks[0].wipe()
			return func() bool { return r.Status(r.clock).Storage.UnderReplicated == 0 }
		},
		"a scrub": func(r *rig) func() bool {
			scrub := r.Scrub("op", r.clock)
			return func() bool { return r.Status(r.clock).Storage.AllClear(scrub) }
		},
		"retiring": func(r *rig) func() bool {
			r.stand("store-0", model.Retired)
			return func() bool {
				return slices.ContainsFunc(r.Members(), func(m roster.Member) bool { return m.Node == r.disks[0].node && m.Segments == 0 })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			r.disks[1].unsealed = true
			given := allClear(r)
			for i := range 100 {
				if r.pass(TickPeriod); i == 50 {
					r.elect()
				}
				if given() {
					t.Fatal("it came while a file was open")
				}
			}
			released := r.park(span(0, 100), 1)
			r.disks[1].unsealed = false
			for i := 0; !given(); i++ {
				if r.pass(TickPeriod); i == 100 {
					t.Fatalf("it does not come: %+v", r.Status(r.clock).Storage)
				}
			}
			r.wantTwoRacks(released)
		})
	}
}

func TestAReopenedBlockCountsOnceAResultThatItsOldArchiveHasToo(t *testing.T) {
	r := newRig(t, 2)
	r.cut(2, false)
	r.park(span(40, 150), 0, 1) // its result stays for block 1
	r.must(r.CloseBlock("op", userapi.CloseBlock{Run: 1}, r.clock))
	r.drain(0, 1)
	r.wantStates(model.Damaged, model.Open)
	r.park(span(0, 40), 4, 5)
	r.pass(3 * time.Second)
	r.elect()
	r.drain(0, 1)
	r.wantStates(model.Complete, model.Open)
}

func TestAResultIsDeletedThoughOneOfItsBlocksWasReopenedWhileItWaitedForAnother(t *testing.T) {
	r := newRig(t, 2)
	r.cut(2, false)
	r.park(span(40, 150), 0, 1) // its result stays for block 1
	r.must(r.CloseBlock("op", userapi.CloseBlock{Run: 1}, r.clock))
	r.drain(0, 1)
	r.park(span(150, 200), 2, 3)
	r.park(span(0, 40), 4, 5)
	r.pass(3 * time.Second)
	r.drain(0, 1)
	r.wantStates(model.Complete, model.Complete)
	for id := range r.segments.ByID {
		if id.Kind == segment.Result {
			t.Errorf("%v is left over", id)
		}
	}
}

// One readout's marks made block 1 known. The others ended before it, so it was never all given out.
func TestIDsPastTheReadoutsEndAreDeadTimeAndNotDestroyed(t *testing.T) {
	r := newRig(t, 2)
	r.cutOffReadout()
	r.cut(2, false)
	r.park(slices.Concat(span(0, 90), span(120, 150)), 0, 1)
	r.end(1)
	r.elect()
	r.drain(0, 1)
	r.wantStates(model.Damaged, model.Damaged)
	r.wantGone(0, ids.Range{First: 90, End: 100}) // these were released, so they had a result
	r.wantGone(1)
	if totals := r.Runs()[0].Totals; totals.Rejected != 120 || totals.DeadTime != 80 {
		t.Errorf("the run has %+v", totals)
	}

	page, err := r.Blocks(userapi.BlockQuery{Run: 1, From: 1})
	if err != nil || page.Blocks[0].Freeable() {
		t.Fatalf("a block that a result can still open is listed as final: %+v, %v", page, err)
	}
	copied := model.Freed{URL: "file:///tape", Segment: page.Blocks[0].Archive.Segment, SHA256: strings.Repeat("0", 64)}
	if _, err := r.Free("op", userapi.Free{Run: 1, Blocks: map[uint64]model.Freed{1: copied}}, r.clock); !errors.Is(err, rpc.ErrConflict) {
		t.Errorf("freeing it gave %v", err)
	}

	r.park(span(100, 200), 2, 3) // a readout that was cut off may have released these
	r.drain(0, 1)
	r.drain(0, 1)
	r.wantStates(model.Damaged, model.Complete)
}

func TestARunsTotalsLeaveOutTheDecisionsOfADestroyedBlock(t *testing.T) {
	r := newRig(t, 2)
	r.cut(2, true)
	r.park(span(0, 100), 2, 3)
	r.drain(0, 1)
	r.park(span(100, 200), 2, 3)
	r.drain(2, 3)
	want := func(rejected, damaged uint64) {
		t.Helper()
		for range 2 {
			if run := r.Runs()[0]; run.Totals.Rejected != rejected || run.Totals.DeadTime != 200-rejected || run.Damaged != damaged || run.Complete != 2-damaged {
				t.Fatalf("the run is %+v", run)
			}
			r.elect()
			r.pass(5 * time.Second)
		}
	}
	want(200, 0)
	r.disks[0].silent, r.disks[1].silent = true, true
	r.pass(tracker.SilentAfter + time.Second)
	r.stand("store-0", model.Absent)
	r.stand("store-1", model.Absent)
	r.pass(time.Second)
	want(100, 1)
	if storage := r.Status(r.clock).Storage; storage.GoneBlocks != 1 {
		t.Errorf("storage is %+v", storage)
	}
	r.wantAllFiledBut(1)

	r.stand("store-1", model.Present)
	r.disks[1].restart()
	r.pass(2 * time.Second)
	want(200, 0)
}

func TestWhatAStoreBringsBackWinsThoughTheLeaderChangesAtAnyMoment(t *testing.T) {
	for step := range 15 {
		r := newRig(t, 2)
		r.withoutStore2(parcel.ProvisionalDead, true)
		r.drain(1, 3)
		r.stand("store-2", model.Present)
		r.disks[2].restart()
		r.pass(time.Duration(step) * TickPeriod)
		r.elect()
		r.drain(1, 3)
		r.drain(1, 3)
		if totals := r.Runs()[0].Totals; totals.Rejected != 60 || totals.DeadTime != 40 {
			t.Errorf("after %d steps the run has %+v", step, totals)
		}
	}
}
