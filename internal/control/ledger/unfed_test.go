package ledger

import (
	"errors"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
)

// readoutsSay sends both readouts' heartbeats.
func (r *rig) readoutsSay(beat nodeapi.Heartbeat) {
	for i := range 2 {
		beat.Node = site.Node{Role: site.Readout, Index: i}
		r.Heard(&beat, r.clock)
	}
}

// fedAt has a fill of one block that feeders send. Only readouts up to site version 3 give up on them.
func fedAt(t *testing.T, version siteversion.Version) *rig {
	r := newRig(t, 2)
	r.txn.Head.SiteVersion = version
	r.txn.SaveHead()
	r.fills.Get(1).External = true
	r.fills.Save(r.fills.Get(1))
	r.cut(1, false)
	return r
}

// fedRig has such a fill, and the verdicts on all of it lack boards.
func fedRig(t *testing.T) (r *rig, incomplete segment.ID) {
	r = fedAt(t, siteversion.Third)
	return r, r.park(graded(parcel.ProvisionalIncomplete, span(0, 100)), 1, 3)
}

// endUnfed ends the fill after some time. The feeders are asked for the IDs from 40 on.
func (r *rig) endUnfed() {
	r.pass(10 * time.Second)
	unfed := ids.Of(ids.Range{First: 40, End: 100})
	_, err := r.ReportBlocks(nodeapi.BlockReport{Fill: 1, Ended: true, Total: 1, Front: model.Front{NextID: 100}, Unfed: unfed}, r.clock)
	r.must(err)
	r.readoutsSay(nodeapi.Heartbeat{Leftovers: []ids.Fill{1}, Awaited: 1, FillsEnded: 1})
}

// endedUnfed is a fedRig whose fill has ended so.
func endedUnfed(t *testing.T) (r *rig, incomplete segment.ID) {
	r, incomplete = fedRig(t)
	r.endUnfed()
	if judged := r.judgedFrom(); judged[incomplete] != 40 {
		t.Fatalf("without the feeders, stage two judges %v", judged)
	}
	r.wantHeld(60)
	return r, incomplete
}

func (r *rig) wantHeld(events uint64) {
	r.Helper()
	var want []model.HeldEvents
	if events > 0 {
		want = []model.HeldEvents{{Run: 1, Events: events}}
	}
	b, held := r.blocks(1)[0], r.Status(r.clock).Backlog.HeldForFeeders
	if b.State == model.Open || b.Counts.DeadTime != events || b.AwaitsResults != (events > 0) || !slices.Equal(held, want) {
		r.Fatalf("the block is %s with %+v, awaits results: %v, and status has %v; want %d held", b.State, b.Counts, b.AwaitsResults, held, events)
	}
}

var waysToEndTheWait = map[string]func(r *rig){
	"the readouts leave the fill": func(r *rig) { r.readoutsSay(nodeapi.Heartbeat{FillsEnded: 1}) },
	"block close":                 func(r *rig) { r.must(r.CloseBlock("op", userapi.CloseBlock{Run: 1}, r.clock)) },
	"forced stop": func(r *rig) {
		_, err := r.ForceStop("op", 0, r.clock)
		r.must(err)
	},
}

func TestAnIncompleteVerdictDoesNotWaitWhileAnyReadoutIsFed(t *testing.T) {
	r, incomplete := fedRig(t)
	r.pass(time.Second)
	r.Heard(&nodeapi.Heartbeat{Node: site.Node{Role: site.Readout, Index: 1}, FedFill: 1}, r.clock)
	if judged := r.judgedFrom(); judged[incomplete] != 100 {
		t.Errorf("stage two judges %v", judged)
	}
}

func TestAFillThatEndsWithItsFeedersDefersNothing(t *testing.T) {
	r, _ := fedRig(t)
	r.pass(10 * time.Second)
	r.end(1)
	r.judgedFrom()
	if r.wantHeld(0); r.blocks(1)[0].Revision != 0 {
		t.Error("the block has closed twice")
	}
}

// No readout had spilled these events, so no verdict is held. But freeing would seal their dead time.
func TestDeadTimeThatFeedersMayFillIsNotFreed(t *testing.T) {
	for name, endWait := range waysToEndTheWait {
		t.Run(name, func(t *testing.T) {
			r := fedAt(t, siteversion.Third)
			r.park(graded(parcel.ProvisionalDead, span(0, 100)), 1, 3)
			r.endUnfed()
			r.judgedFrom()
			if b := r.blocks(1)[0]; b.State != model.Damaged || !b.AwaitsResults {
				t.Fatalf("without the feeders, the block is %s, and awaits results: %v", b.State, b.AwaitsResults)
			}
			endWait(r)
			r.judgedFrom()
			if b := r.blocks(1)[0]; b.State != model.Damaged || b.AwaitsResults {
				t.Errorf("after the wait, the block is %s, and awaits results: %v", b.State, b.AwaitsResults)
			}
		})
	}
}

func TestNoVerdictIsHeldBackAfterAForcedStop(t *testing.T) {
	r, incomplete := fedRig(t)
	_, err := r.ForceStop("op", 0, r.clock)
	r.must(err)
	if judged := r.judgedFrom(); judged[incomplete] != 100 {
		t.Errorf("stage two judges %v", judged)
	}
}

func TestWhatFeedersSendAgainBeatsTheHeldVerdicts(t *testing.T) {
	r, incomplete := endedUnfed(t)
	r.elect()
	r.readoutsUnheard = true
	r.judgedFrom()
	r.wantHeld(60)
	// The readouts say that they have done before the stores can offer what was released.
	whole := r.park(span(40, 90), 0, 2)
	r.disks[0].silent, r.disks[2].silent, r.readoutsUnheard = true, true, false
	r.pass(2 * time.Second)
	r.disks[0].silent, r.disks[2].silent = false, false
	if judged := r.judgedFrom(); judged[whole] != 50 || judged[incomplete] != 10 {
		t.Errorf("stage two judges %v", judged)
	}
	r.wantHeld(0)
}

func TestHeldVerdictsCountOnceTheWaitForFeedersEnds(t *testing.T) {
	for name, endWait := range waysToEndTheWait {
		t.Run(name, func(t *testing.T) {
			r, incomplete := endedUnfed(t)
			_, err := r.StopRun("op", 0, r.clock)
			r.must(err)
			r.pass(time.Minute)
			r.wantHeld(60)
			endWait(r)
			if judged := r.judgedFrom(); judged[incomplete] != 60 {
				t.Errorf("stage two judges %v", judged)
			}
			r.wantHeld(0)
		})
	}
}

func TestABlockOfDeadTimeStaysOpenUntilItIsKnownWhetherFeedersMayFillIt(t *testing.T) {
	r := fedAt(t, siteversion.Third)
	r.park(graded(parcel.ProvisionalDead, span(0, 100)), 1, 3)
	r.pass(10 * time.Second)
	if r.judgedFrom(); r.blocks(1)[0].State != model.Open {
		t.Errorf("before the fill's end, the block is %+v", r.blocks(1)[0])
	}
}

// The readouts give up on their feeders seconds before the ledger hears of the fill's end.
func TestDeadTimeCannotBeFreedBeforeTheEndOfAFillWithoutFeeders(t *testing.T) {
	for _, fed := range []bool{false, true} {
		r := fedAt(t, siteversion.Third)
		if fed {
			r.Heard(&nodeapi.Heartbeat{Node: site.Node{Role: site.Readout, Index: 1}, FedFill: 1}, r.clock)
		}
		r.park(graded(parcel.ProvisionalDead, span(0, 100)), 1, 3)
		r.pass(10 * time.Second)
		if r.judgedFrom(); r.blocks(1)[0].Freeable() != fed {
			t.Errorf("with a feeder: %v, the block is %+v", fed, r.blocks(1)[0])
		}
	}
}

// The previous program would refuse to lead if the wait were on record.
func TestNothingWaitsForFeedersBeforeSiteVersionThree(t *testing.T) {
	for _, judgedBeforeTheEnd := range []bool{true, false} {
		r := fedAt(t, siteversion.Second)
		if !judgedBeforeTheEnd {
			r.endUnfed()
		}
		incomplete := r.park(graded(parcel.ProvisionalIncomplete, span(0, 100)), 1, 3)
		if judged, f := r.judgedFrom(), r.fills.Get(1); judged[incomplete] != 100 || len(f.Unfed)+len(f.FeedersAwaited) > 0 {
			t.Errorf("before the end: %v, stage two judges %v, and the feeders are asked for %v", judgedBeforeTheEnd, judged, f.Unfed)
		}
	}
}

// The feeders are asked for nothing again, but may yet bring a tail.
func TestAForcedStopReachesTheDispatcherOfAnEndedFill(t *testing.T) {
	r, incomplete := fedRig(t)
	r.end(1)
	r.readoutsSay(nodeapi.Heartbeat{Leftovers: []ids.Fill{1}, Awaited: 1, FillsEnded: 1})
	if judged := r.judgedFrom(); judged[incomplete] != 100 {
		t.Errorf("with no readout fed after the end, stage two judges %v", judged)
	}
	_, err := r.ForceStop("op", 0, r.clock)
	r.must(err)
	r.pass(time.Second)
	r.elect()
	r.pass(time.Second)
	r.readoutsSay(nodeapi.Heartbeat{Leftovers: []ids.Fill{1}, Awaited: 1, FillsEnded: 1})
	if late := r.Orders().LateFill(1); late == nil || !late.Forced {
		t.Errorf("a new leader's orders have %+v", late)
	}
}

// The dead time is from while a feeder was there, so no readout's giving up has caused it.
func TestAClosedBlockDoesNotBeginToAwaitFeedersAtItsFillsEnd(t *testing.T) {
	r := fedAt(t, siteversion.Third)
	r.park(graded(parcel.ProvisionalDead, span(0, 100)), 1, 3)
	r.pass(time.Second)
	r.Heard(&nodeapi.Heartbeat{Node: site.Node{Role: site.Readout, Index: 1}, FedFill: 1}, r.clock)
	r.judgedFrom()
	before := r.blocks(1)[0]
	r.endUnfed()
	if after := r.blocks(1)[0]; before.State != model.Damaged || before.AwaitsResults || after.AwaitsResults {
		t.Errorf("the block was %+v, and is %+v", before, after)
	}
}

// Control does not hear the readouts, which may have restarted and given up since they last said that they were fed.
func TestOldNewsOfAFeederDoesNotLetDeadTimeBeFreed(t *testing.T) {
	r := fedAt(t, siteversion.Third)
	r.readoutsSay(nodeapi.Heartbeat{FedFill: 1})
	r.readoutsUnheard = true
	r.pass(30 * time.Second)
	r.park(graded(parcel.ProvisionalDead, span(0, 100)), 1, 3)
	if r.judgedFrom(); r.blocks(1)[0].Freeable() {
		t.Errorf("before the fill's end, the block is %+v", r.blocks(1)[0])
	}
	r.endUnfed()
	if r.judgedFrom(); !r.blocks(1)[0].AwaitsResults {
		t.Errorf("after the fill's end, the block is %+v", r.blocks(1)[0])
	}
}

func TestHeldVerdictsOutlastTheUpgradeToSiteVersionFour(t *testing.T) {
	r, _ := endedUnfed(t)
	r.txn.Head.SiteVersion = siteversion.Fourth
	r.txn.SaveHead()
	r.pass(time.Second)
	r.readoutsUnheard = true
	r.elect()
	r.pass(time.Second)
	r.readoutsSay(nodeapi.Heartbeat{Leftovers: []ids.Fill{1}, Awaited: 1, FillsEnded: 1})
	r.judgedFrom()
	r.wantHeld(60)
}

// standStill stops the fill, whose feeders then send nothing.
func (r *rig) standStill() {
	_, err := r.StopRun("op", 0, r.clock)
	r.must(err)
	_, err = r.ReportBlocks(nodeapi.BlockReport{Fill: 1, Total: 1, Wait: nodeapi.FeederWait{Readouts: []int{1}, StillFor: time.Minute}}, r.clock)
	r.must(err)
}

func TestAWaitForFeedersHoldsUpNoEarlierBlock(t *testing.T) {
	r := fedAt(t, siteversion.Fourth)
	r.standStill()
	r.park(graded(parcel.ProvisionalIncomplete, span(0, 100)), 1, 3)
	r.pass(10 * time.Second)
	if r.judgedFrom(); r.blocks(1)[0].State == model.Open || !r.Runs()[0].AwaitsFeeders {
		t.Errorf("the run is %+v, and its first block %+v", r.Runs()[0], r.blocks(1)[0])
	}
}

// The previous program would refuse to lead if the standstill were on record. A run control would give up on a conflict.
func TestANewLeaderLetsTheNextStartBeRepeatedAtEitherSiteVersion(t *testing.T) {
	for _, version := range []siteversion.Version{siteversion.Third, siteversion.Fourth} {
		r := fedAt(t, version)
		r.standStill()
		r.pass(time.Second)
		r.elect()
		r.pass(time.Second)
		_, err := r.StartRun("op", userapi.StartRun{Block: time.Second, External: true}, nil, r.clock)
		if stored := r.fills.Get(1).StoodStill; !errors.Is(err, rpc.ErrNotReady) || stored != (version == siteversion.Fourth) {
			t.Errorf("at site version %d the start gets %v, and the standstill is stored: %v", version, err, stored)
		}
	}
}

// The rest of the backlog may lie in the fill's last block alone, which the ledger adds only when the fill has settled.
func TestABacklogThatAStartHasLeftInTheSpillsIsNotClosedAsDeadTime(t *testing.T) {
	for _, released := range []uint64{40, 100} {
		r := fedAt(t, siteversion.Fourth)
		r.standStill()
		r.park(span(0, released), 1, 3)
		for range 2 {
			if _, err := r.StartRun("op", userapi.StartRun{Block: time.Second, External: true}, nil, r.clock); !errors.Is(err, rpc.ErrNotReady) {
				t.Fatal(err)
			}
			r.pass(20 * time.Second)
		}
		r.readoutsUnheard = true
		rest := &nodeapi.SpilledEnd{Released: released, Last: []model.BlockCut{{Block: 1, First: 100, End: 150}}}
		_, err := r.ReportBlocks(nodeapi.BlockReport{Fill: 1, Total: 2, Front: model.Front{NextID: 150}, Spilled: rest}, r.clock)
		r.must(err)
		for range 30 {
			r.readoutsSay(nodeapi.Heartbeat{Leftovers: []ids.Fill{1}, FillsEnded: 1})
			r.pass(time.Second)
		}
		r.judgedFrom()
		if late := r.Orders().LateFill(1); late == nil || late.Released != released || late.End != 150 || r.Runs()[0].Damaged > 0 || r.Runs()[0].Ended {
			t.Errorf("the readouts are told %+v, and the run is %+v", late, r.Runs()[0])
		}
	}
}

func TestAStopThatReturnedAtSiteVersionThreeIsOnRecordOnceTheUpgradeIsFinished(t *testing.T) {
	r := fedAt(t, siteversion.Third)
	r.standStill()
	r.pass(tracker.SilentAfter)
	r.allRun(thisProgram)
	_, err := r.FinishUpgrade("op", userapi.FinishUpgrade{To: siteversion.Fourth}, r.clock)
	r.must(err)
	r.pass(time.Second)
	if r.elect(); !r.Runs()[0].ForRunControl().Ended {
		t.Errorf("a new leader lists the run as %+v", r.Runs()[0])
	}
}
