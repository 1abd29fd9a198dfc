package ledger

import (
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

func TestTheArchivesThatARecoveryLostFromTheMiddleOfARunCountAgain(t *testing.T) {
	for _, closes := range []bool{false, true} {
		r := newRig(t, 2)
		r.park(span(0, blockIDs+30), 0, 2)
		r.cut(1, false)
		r.drain(0, 2)
		r.park(span(blockIDs+30, blockIDs+50), 0, 1) // the lost history judges and deletes it
		r.pass(time.Second)
		r.silence(2, 5)
		r.park(span(blockIDs+50, 3*blockIDs), 0, 1)
		r.cut(3, false)
		r.drain(0, 1)
		r.pass(time.Second)
		r.wantStates(model.Complete, model.Complete, model.Complete)
		var away []disk
		for _, d := range r.disks {
			d.restart()
			away, d.silent = append(away, *d), d.node.Rack != 2
		}
		r.restore(nil)
		_, err := r.tryRecover(userapi.Recover{LoseData: true})
		r.must(err)
		if closes { // on new disks
			r.disks[3].wipe()
			r.disks[4].wipe()
			r.pass(time.Second)
			r.stand("store-0", model.Absent)
			r.stand("store-1", model.Absent)
			r.cut(3, true)
			for range 20 {
				r.pass(time.Second)
				r.drain(2, 3)
			}
			r.wantStates(model.Complete, model.Damaged, model.Damaged)
			r.stand("store-0", model.Present)
			r.stand("store-1", model.Present)
		}
		for i, d := range r.disks {
			if d.silent {
				*d = away[i]
				d.restart()
			}
		}
		if r.passTakingBack(5 * time.Second); closes {
			_, err = r.Recover("op", userapi.Recover{LoseData: true}, r.clock)
			r.must(err)
			r.passTakingBack(5 * time.Second)
		} else {
			r.cut(3, true)
		}
		r.wantComplete(1, 3)
	}
}

func TestLostArchivesPastTheEndOfAFinishedRunGetALateRun(t *testing.T) {
	r := newRig(t, 2)
	r.park(span(0, 30), 0, 1)
	r.pass(time.Second)
	rollBack := r.mirrorsNow()
	r.park(span(30, 3*blockIDs), 0, 1)
	r.cut(3, true)
	r.pass(time.Second)
	r.drain(0, 1)
	r.start("two")
	putBack, files := r.mirrorsNow(), []map[segment.ID]*file{r.disks[0].files, r.disks[1].files}
	r.disks[0].files, r.disks[1].files = map[segment.ID]*file{}, map[segment.ID]*file{}
	r.goOnFrom(rollBack)
	r.end(0)
	for range 20 {
		r.pass(time.Second)
		r.drain(2, 3)
	}
	r.disks[0].files, r.disks[1].files = files[0], files[1]
	putBack()
	r.passTakingBack(15 * time.Second)
	r.wantComplete(1, 0) // no readout has told where its first block ends
	r.wantComplete(r.fills.Get(1).Runs[1].Number, 1)
	r.wantComplete(timeline.LastNumber(r.fills.Runs), 3)
}

func TestALateRunOfLostArchivesListsThePayloadsThatDecidedThem(t *testing.T) {
	r := newRig(t, 2)
	r.park(span(0, 30), 0, 1)
	r.pass(time.Second)
	rollBack := r.mirrorsNow()
	r.park(span(30, 3*blockIDs), 0, 1)
	r.cut(3, true)
	payload, parts := conditions.Payload{Name: "align", Hash: "abc"}, []segment.ID{{Kind: segment.Release, Name: 7, Bytes: 1}}
	r.write(parts[0], nil, 0, 1)
	r.pass(time.Second)
	_, err := r.StorePayload(payload.Hash, parts, r.clock)
	r.must(err)
	version := r.menus.PutSets("v1", conditions.Sets{1: {payload}})
	r.pass(time.Second)
	r.drain(0, 1)
	r.start("two")
	putBack, files := r.mirrorsNow(), []map[segment.ID]*file{r.disks[0].files, r.disks[1].files}
	r.disks[0].files, r.disks[1].files = map[segment.ID]*file{}, map[segment.ID]*file{}
	r.goOnFrom(rollBack)
	r.end(0)
	for range 20 {
		r.pass(time.Second)
		r.drain(2, 3)
	}
	r.disks[0].files, r.disks[1].files = files[0], files[1]
	putBack()
	r.passTakingBack(15 * time.Second)
	for range 3 * time.Minute / TickPeriod {
		r.pass(TickPeriod)
		for task := r.Lease("farm-0", r.clock); task != nil; task = r.Lease("farm-0", r.clock) {
			commit, _ := r.perform(task, 0, 1)
			commit.Shares = []model.Share{{Setting: parcel.Setting{Menu: version}, Counts: commit.Counts}}
			r.must(r.Commit(commit, r.clock))
		}
	}
	late := timeline.LastNumber(r.fills.Runs)
	r.wantComplete(late, 3)
	r.elect()
	ranges, err := r.PayloadRanges(late)
	if err != nil || len(ranges) != 1 || ranges[0].Payload() != payload || ranges[0].Blocks != (ids.Range{End: 3}) {
		t.Errorf("run %d has the ranges %+v (%v)", late, ranges, err)
	}
}

func TestTheResultsOfBlocksThatWereOpenAtALossCountAgain(t *testing.T) {
	for _, judgedAgain := range []bool{false, true} {
		r := newRig(t, 2)
		r.cut(2, false)
		r.pass(time.Second)
		rollBack := r.mirrorsNow()
		r.park(span(10, 2*blockIDs-10), 0, 1)
		r.drain(0, 1)
		putBack := r.mirrorsNow()
		r.HoldStageTwo("op", true, r.clock)
		r.write(segment.ID{Kind: segment.Result, Name: r.txn.Next(), Bytes: 1}, span(0, 10), 0, 1) // it was never committed
		r.end(2)
		r.start("two")
		r.goOnFrom(rollBack)
		if r.end(2); judgedAgain {
			r.park(span(50, 70), 2, 3)
		}
		for _, then := range []func(){putBack, func() {}} {
			for range 20 {
				r.pass(time.Second)
				r.drain(2, 3)
			}
			then()
			r.passTakingBack(15 * time.Second)
		}
		if totals := r.Runs()[0].Totals; totals.Rejected != 2*blockIDs-20 || totals.DeadTime != 20 {
			t.Errorf("the run has %+v", totals)
		}
	}
}

func TestOnlyTheFreedBlocksOfALostHistoryStayDamaged(t *testing.T) {
	r := newRig(t, 2)
	r.cut(3, true)
	r.park(span(0, 3*blockIDs), 0, 1)
	r.pass(5 * time.Second)
	rollBack := r.mirrorsNow()
	r.drain(0, 2)
	freed := model.Freed{URL: "file:///tape/run-1", Segment: r.blocks(1)[1].Archive.Segment, SHA256: strings.Repeat("ab", 32)}
	if !r.tryFree(userapi.Free{Run: 1, Blocks: map[uint64]model.Freed{1: freed}}, 20*time.Second) {
		t.Fatal("the block is not freed")
	}
	r.start("two")
	putBack := r.mirrorsNow()
	r.goOnFrom(rollBack)
	putBack()
	r.passTakingBack(15 * time.Second)
	for range 10 {
		r.drain(0, 2)
	}
	blocks := r.blocks(1)
	if blocks[0].State != model.Complete || blocks[2].State != model.Complete || blocks[1].Counts.DeadTime != blockIDs {
		t.Errorf("the blocks are %+v", blocks)
	}
	r.wantLostInRecovery(1, 1, ids.Of(blocks[1].Range()), freed.URL)
}

// wantLostInRecovery checks, also under a new leader, that just these IDs of a block have an unknown outcome, and what is said of them.
func (r *rig) wantLostInRecovery(run ids.Run, block uint64, want ids.Set, known string) {
	r.Helper()
	for range 2 {
		b, info := r.blocks(run)[block], r.queries.info(r.fills.Run(run))
		if b.State != model.Damaged || b.Lacks() == model.LacksNothing || b.Freeable() || !slices.Equal(b.LostInRecovery.IDs, want) || !strings.Contains(b.LostInRecovery.Known, known) {
			r.Errorf("the block is %+v", b)
		}
		if lost := info.LostInRecovery; !lost.Blocks.Has(block) || !strings.Contains(lost.Known, known) {
			r.Errorf("its run has %+v", lost)
		}
		if news := r.LostRunNews(r.clock); !strings.Contains(strings.Join(news, ""), known) {
			r.Errorf("the control room is told %q", news)
		}
		r.elect()
		r.pass(2 * time.Second)
	}
}

// The recovery knew the block as complete. The lost history deleted its archive, and its
// manifest if it was filed.
func TestABlockThatWasFreedInTheLostTimeIsNotCalledDestroyed(t *testing.T) {
	for _, filed := range []bool{false, true} {
		r := newRig(t, 2)
		if !filed {
			r.config.VolumeBlocks = 0
			r.elect()
		}
		r.park(span(0, blockIDs), 0, 1)
		r.cut(1, filed)
		r.pass(time.Second)
		r.drain(0, 1)
		r.pass(5 * time.Second)
		rollBack := r.mirrorsNow()
		freed := model.Freed{URL: "file:///tape/run-1", Segment: r.blocks(1)[0].Archive.Segment, SHA256: strings.Repeat("ab", 32)}
		if !r.tryFree(userapi.Free{Run: 1, Blocks: map[uint64]model.Freed{0: freed}}, 20*time.Second) {
			t.Fatal("the block is not freed")
		}
		if !filed {
			r.end(1)
		}
		r.start("two")
		putBack := r.mirrorsNow()
		r.goOnFrom(rollBack)
		putBack()
		if r.passTakingBack(15 * time.Second); !filed {
			r.wantLostInRecovery(1, 0, ids.Of(ids.Range{End: blockIDs}), freed.URL)
		} else if _, err := r.Blocks(userapi.BlockQuery{Run: 1}); err == nil || !strings.Contains(err.Error(), freed.URL) || !r.Runs()[0].LostInRecovery.Blocks.Has(0) {
			t.Errorf("the listing gives %v, and the run has %+v", err, r.Runs()[0].LostInRecovery)
		}
	}
}

// No disk need return for this: the recovery itself shows that the outcome cannot be known.
func TestOnlyTheBlocksThatWereOpenAtALossHaveUnknownOutcomes(t *testing.T) {
	r := newRig(t, 2)
	r.cut(2, false)
	r.park(span(0, blockIDs-5), 0, 1)
	r.park([]model.Part{{Fill: 1, IDs: ids.Of(ids.Range{First: blockIDs - 5, End: blockIDs}), Grade: parcel.ProvisionalDead}}, 0, 1)
	for range 10 {
		r.pass(time.Second)
		r.drain(0, 1)
	}
	r.wantStates(model.Damaged, model.Open)
	rollBack := r.mirrorsNow()
	r.park(span(blockIDs, 2*blockIDs), 0, 1)
	r.drain(0, 1)
	r.end(2)
	r.start("two")
	r.goOnFrom(rollBack)
	r.end(2)
	for range 20 {
		r.pass(time.Second)
		r.drain(2, 3)
	}
	r.wantLostInRecovery(1, 1, ids.Of(ids.Range{First: blockIDs, End: 2 * blockIDs}), "a recovery has gone on without")
	if b := r.blocks(1)[0]; b.Counts.DeadTime != 5 || b.Lacks() != model.LacksNothing || r.Runs()[0].LostInRecovery.Blocks.Has(0) {
		t.Errorf("the dead time from before the loss is in doubt: %+v", b)
	}
}

func TestASegmentOfALostFillAndAKnownOneLeavesUnknownOutcomes(t *testing.T) {
	r := newRig(t, 2)
	r.park(span(0, blockIDs-5), 0, 1)
	r.cut(1, false)
	r.end(1)
	r.pass(10 * time.Second)
	rollBack := r.mirrorsNow()
	r.start("two")
	lost := ids.Of(ids.Range{End: blockIDs})
	r.park(append(span(blockIDs-5, blockIDs), model.Part{Fill: 2, IDs: lost}), 0, 1)
	r.cutRunTwo(1)
	r.pass(time.Second)
	putBack := r.mirrorsNow()
	r.goOnFrom(rollBack)
	putBack()
	r.passTakingBack(15 * time.Second)
	for range 40 {
		r.pass(time.Second)
		r.drain(0, 1)
	}
	r.wantLostInRecovery(2, 0, lost, "a recovery has gone on without")
}

// Each history may have judged the same events under its own payloads, and so have saved others.
func TestALostHistorysArchiveIsKeptIfItsEventsWereDecidedAgain(t *testing.T) {
	for _, again := range []uint64{0, 30, blockIDs} {
		r := newRig(t, 2)
		r.cut(1, false)
		r.pass(time.Second)
		rollBack := r.mirrorsNow()
		r.finish()
		lost := r.blocks(1)[0].Archive.Segment
		r.start("two")
		putBack := r.mirrorsNow()
		if r.goOnFrom(rollBack); again > 0 {
			r.park(span(0, again), 2, 3)
		}
		r.end(1)
		for range 5 {
			r.drain(2, 3)
		}
		putBack()
		r.passTakingBack(15 * time.Second)
		r.wantComplete(1, 1)
		r.elect()
		if r.pass(time.Minute); (len(r.holders(lost)) >= 2) != (again > 0) {
			t.Errorf("with %d events decided again, the archive is on %v", again, r.holders(lost))
		}
	}
}

// Readouts that have left a fill report no IDs of it. The run may then have gone on past the last block that the recovery knows.
func TestARunSaysIfARecoveryHasLostItsEnd(t *testing.T) {
	for _, readoutsTell := range []bool{false, true} {
		r := newRig(t, 2)
		r.cut(1, false)
		r.park(span(0, blockIDs), 0, 1)
		r.drain(0, 1)
		r.pass(5 * time.Second)
		rollBack := r.mirrorsNow()
		r.end(1)
		r.start("two")
		r.goOnFrom(rollBack)
		if readoutsTell {
			r.end(1)
		} else {
			r.end(0)
		}
		for range 20 {
			r.pass(time.Second)
			r.drain(2, 3)
		}
		if run := r.Runs()[0]; !run.Drained || run.LostInRecovery.EndUnknown == readoutsTell {
			t.Errorf("the readouts tell the end: %v; the run is %+v", readoutsTell, run)
		}
	}
}
