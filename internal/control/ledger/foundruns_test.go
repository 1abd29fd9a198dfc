package ledger

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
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
		r.passTakingBack(5 * time.Second)
	}
}

// passTakingBack lets time pass, and stores the records whenever the ledger has taken runs back.
func (r *rig) passTakingBack(d time.Duration) {
	for range d / TickPeriod {
		if r.pass(TickPeriod); r.Recovered() != nil {
			r.restore(r.Recovered())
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
			if lost := r.fills.LostRuns(); len(lost) > 0 || r.LostRunNews(r.clock) != nil {
				t.Fatalf("runs %v are lost, and the history is %+v", lost, r.History(0))
			}
			if after := r.blocks(2); !reflect.DeepEqual(after, before) || after[0].Archive.Segment.Kind != segment.Archive {
				t.Errorf("its blocks were %+v, and are %+v", before, after)
			}
			if menu, err := r.Menu("v2"); string(menu.Text) != "second" || goesOn != (len(r.fills.Open()) == 1) {
				t.Errorf("its menu is %+v, %v, and the runs are %+v", menu, err, r.Runs())
			}
			r.wantOn(before[0].Archive.Segment, 0, 1)
			r.restore(nil)
			r.recover()
		}
	}
}

// parkInRunTwo parks one block of the second fill on the first two stores.
func (r *rig) parkInRunTwo(block uint64) {
	parts := span(block*blockIDs, (block+1)*blockIDs)
	parts[0].Fill = 2
	r.park(parts, 0, 1)
}

// cutRunTwo reports the first blocks of the second fill.
func (r *rig) cutRunTwo(blocks uint64) {
	report := nodeapi.BlockReport{Fill: 2, Total: blocks}
	for b := range blocks {
		report.Blocks = append(report.Blocks, model.BlockCut{Block: b, First: b * blockIDs, End: (b + 1) * blockIDs, Menu: "v1"})
	}
	_, err := r.ReportBlocks(report, r.clock)
	r.must(err)
}

// goOnFrom has a recovery go on from old mirrors, without run 2.
func (r *rig) goOnFrom(rollBack func()) {
	beat := nodeapi.Heartbeat{Node: site.Node{Role: site.Readout}, Knows: r.Orders().Epoch()}
	rollBack()
	r.restore(nil)
	r.needsLoseData("readout-0 has taken a run 2", func() { r.Heard(&beat, r.clock) })
	r.must(r.EndRecoveryHold("op", r.clock))
}

// wantComplete lets stage two finish, and checks that a run then has so many blocks, which are all complete.
func (r *rig) wantComplete(number ids.Run, blocks uint64) {
	r.Helper()
	for range 40 {
		r.pass(time.Second)
		r.drain(0, 1)
	}
	if got := r.fills.Run(number); got == nil || got.OwnFill.Lost() || !got.Drained() || got.Complete != blocks || got.Damaged > 0 {
		r.Fatalf("run %d lacks some of its %d blocks: %+v\n%+v", number, blocks, r.Runs(), r.History(0))
	}
}

func TestALostRunWithABacklogIsTakenBack(t *testing.T) {
	r := newRig(t, 2)
	_, bringBack := loseRunTwo(r, false)
	bringBack()
	r.wantComplete(2, 1)
	if left := r.disks[0].count(segment.Buffer); left > 0 {
		t.Errorf("%d judged segments are still kept as a lost run's", left)
	}
}

// Only the next block's first ID shows that a block has no more. A late run has no good blocks, so it gets the others.
func TestAFillThatWasLostUnderBeamIsTakenBackWithWhatWasNotYetClaimed(t *testing.T) {
	for _, c := range []struct{ reported, parked uint64 }{{1, 2}, {1, 4}, {0, 1}, {2, 2}} {
		r := newRig(t, 2)
		r.finish()
		rollBack := r.mirrorsNow()
		r.start("two")
		for block := range c.reported {
			r.parkInRunTwo(block)
		}
		r.cutRunTwo(c.reported)
		r.pass(time.Second)
		putBack := r.mirrorsNow()
		for block := c.reported; block < c.parked; block++ {
			r.parkInRunTwo(block)
		}
		r.goOnFrom(rollBack)
		putBack()
		r.passTakingBack(5 * time.Second)
		r.wantComplete(2, max(c.reported, c.parked-1))
		r.elect()
		if last := r.fills.Get(2).LastRun(); last.Late != (c.parked > c.reported) {
			t.Errorf("with %+v, the fill's last run is %+v", c, last.RunRecord)
		} else if last.Late {
			r.wantComplete(last.Number, 1)
		}
		r.start("three")
	}
}

func TestALostFillsFirstBlockIsLateIfItsStartIsUnknown(t *testing.T) {
	for _, first := range []uint64{0, 10} {
		r := newRig(t, 2)
		rollBack := r.mirrorsNow()
		r.end(0)
		r.start("two")
		r.goOnFrom(rollBack)
		r.park(span(first, 2*blockIDs), 0, 1)
		if r.end(0); first == 0 {
			r.wantComplete(1, 1)
		} else {
			r.wantComplete(1, 0)
		}
	}
}

func TestABacklogIsTakenBackOnlyFromTheLastMirrorOfItsHistory(t *testing.T) {
	for _, othersReturn := range []bool{true, false} {
		r := newRig(t, 2)
		r.finish()
		rollBack := r.mirrorsNow()
		r.start("two")
		r.parkInRunTwo(0)
		r.cutRunTwo(1)
		r.pass(time.Second)
		early := r.disks[0].mirror.Clone()
		if othersReturn {
			r.drain(0, 1)
		}
		putBack := r.mirrorsNow()
		r.goOnFrom(rollBack)
		r.disks[0].mirror = &early
		r.disks[0].restart()
		r.passTakingBack(20 * time.Second)
		r.elect()
		if r.passTakingBack(5 * time.Second); !r.Runs()[1].Lost {
			t.Fatal("the backlog is judged again, although other disks may have its decisions")
		}
		r.wantInHistory(bulletin.RunAwaitedAction, "recover --lose-data")
		if othersReturn {
			putBack()
		} else {
			if after, err := r.RecoverOnce("token", "op", userapi.Recover{LoseData: true}, r.clock); err != nil || !after.Recovered || !after.MayHaveLost {
				t.Errorf("giving up the other disks gives %+v and %v", after, err)
			} else if after.Done && len(after.Lost) > 0 {
				t.Errorf("the command ends with %v still lost, although it has them taken back", after.Lost)
			}
		}
		if r.passTakingBack(5 * time.Second); !othersReturn { // the disks that were given up may have had its decisions
			if r.wantHeldByRecovery(2); r.Lease("farm-0", r.clock) != nil {
				t.Fatal("the backlog is judged again before an operator has ended the hold")
			}
			r.must(r.EndRecoveryHold("op", r.clock))
		}
		r.wantComplete(2, 1)
		if state, err := r.Recover("op", userapi.Recover{LoseData: true}, r.clock); !state.Done {
			t.Errorf("the command does not end: %+v, %v", state, err)
		}
	}
}

// loseBacklogBesideSilentRacks has a recovery go on from racks 2 and 3, which were off while run 2 was parked on the others.
func loseBacklogBesideSilentRacks(t *testing.T) *rig {
	r := newRig(t, 2)
	r.addDisk(site.Node{Role: site.Store, Index: 6, Host: "fourth", Rack: 3})
	r.finish()
	r.silence(2, 5, 6)
	r.start("two")
	r.parkInRunTwo(0)
	r.cutRunTwo(1)
	r.pass(time.Second)
	for _, d := range r.disks {
		d.restart()
		d.silent = d.node.Rack < 2
	}
	r.restore(nil)
	_, err := r.tryRecover(userapi.Recover{LoseData: true})
	r.must(err)
	return r
}

func TestALostBacklogDoesNotWaitForDisksThatRunAndWereOffInItsTime(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		r := loseBacklogBesideSilentRacks(t)
		for _, d := range r.disks {
			if d.silent {
				d.restart()
			} else if replaced { // the former disks may have gone on after the returned ones
				d.wipe()
			}
		}
		if r.passTakingBack(20 * time.Second); (r.fills.Run(2) == nil) != replaced {
			t.Errorf("with disks replaced: %v, the history is %+v", replaced, r.History(0))
		}
	}
}

func TestANewLeaderKnowsWhichDisksHaveReturned(t *testing.T) {
	r := newRig(t, 2)
	for rack := 3; rack < 5; rack++ {
		r.addDisk(site.Node{Role: site.Store, Index: rack + 3, Host: fmt.Sprint("rack", rack), Rack: rack})
	}
	r.finish()
	rollBack := r.mirrorsNow()
	r.start("two")
	r.parkInRunTwo(0)
	r.cutRunTwo(1)
	r.pass(time.Second)
	var real []disk
	for _, d := range r.disks {
		real = append(real, disk{mirror: new(d.mirror.Clone())})
	}
	r.goOnFrom(rollBack)
	for rack := range 4 {
		if !r.Runs()[1].Lost {
			t.Fatalf("the run is taken back with %d racks of 5", rack)
		}
		r.elect()
		for i, d := range r.disks {
			if d.node.Rack == rack {
				d.mirror = real[i].mirror
				d.restart()
			}
		}
		r.passTakingBack(5 * time.Second)
	}
	r.wantComplete(2, 1)
}

func TestALostRunsPagesAreTakenBackWithoutTheSegmentsOfOtherFills(t *testing.T) {
	r := newRig(t, 2)
	r.config.PageSegments = 4
	r.elect()
	for block := range uint64(8) {
		r.park(span(block*blockIDs, (block+1)*blockIDs), 0, 1)
		r.pass(TickPeriod)
	}
	r.cut(8, true)
	r.pass(20 * time.Second)
	rollBack := r.mirrorsNow()
	r.start("two")
	for block := range uint64(12) {
		r.parkInRunTwo(block)
		r.pass(TickPeriod)
	}
	r.cutRunTwo(12)
	if r.pass(20 * time.Second); !slices.ContainsFunc(r.pages.List, func(p *timeline.Page) bool { return len(p.Blocks) == 2 }) {
		t.Fatal("no page has segments of both fills")
	}
	putBack := r.mirrorsNow()
	r.goOnFrom(rollBack)
	r.wantComplete(1, 8)
	putBack()
	r.passTakingBack(5 * time.Second)
	r.wantComplete(2, 12)
}

func TestALostRunReturnsWithItsPayloadsReleasesAndHold(t *testing.T) {
	r := newRig(t, 2)
	r.finish()
	rollBack := r.mirrorsNow()
	put := func(hash string) {
		_, err := r.PutRelease("op", model.Release{Name: "physics", Hash: hash}, r.clock)
		r.must(err)
		r.pass(time.Second)
	}
	put("1111111111")
	r.start("two")
	r.parkInRunTwo(0)
	r.cutRunTwo(1)
	file := []segment.ID{{Kind: segment.Release, Name: 7, Bytes: 1}}
	r.write(file[0], nil, 0, 1)
	r.pass(time.Second)
	_, err := r.StorePayload("abc", file, r.clock)
	r.must(err)
	r.payloads.Set(model.PayloadRange{Name: "align", Run: 2, Blocks: ids.One(0), State: model.Given, Hash: "abc"})
	r.gates.SaveOrder(model.RunOrder{HeldRuns: []ids.Run{2}})
	r.pass(time.Second)
	putBack := r.mirrorsNow()
	r.goOnFrom(rollBack)
	put("2222222222")
	putBack()
	r.passTakingBack(5 * time.Second)
	if given, _ := r.payloads.Table.At("align", 2, 0); given.Hash != "abc" || !r.gates.Held(2) {
		t.Errorf("run 2 has the payload %+v, and the holds are %+v", given, r.gates.Order)
	}
	if _, err := r.Release("1111111111"); err != nil || r.releases.Named("physics").Hash != "2222222222" {
		t.Errorf("the lost release gives %v, and its name stands for %+v", err, r.releases.Named("physics"))
	}
}

func TestALostRunOfAFillThatBothHistoriesHaveLeavesItsNumberUnused(t *testing.T) {
	r := newRig(t, 2)
	r.disks[2].silent, r.disks[5].silent = true, true
	lost := r.nextRun(0)
	for _, d := range r.disks {
		d.restart()
		d.silent = d.node.Rack != 2
	}
	r.restore(nil)
	_, err := r.tryRecover(userapi.Recover{LoseData: true})
	r.must(err)
	for _, d := range r.disks {
		d.restart()
	}
	r.passTakingBack(20 * time.Second)
	if r.fills.Run(lost) != nil || !r.fills.IsSkipped(ids.Fill(lost)) || r.fills.NextNumber() <= lost {
		t.Errorf("the lost number %d is not passed over: %+v", lost, r.Runs())
	}
}

func TestALostRunIsTakenBackWithoutAStoreThatOnlyItsHistoryKnew(t *testing.T) {
	r := newRig(t, 2)
	r.finish()
	rollBack := r.mirrorsNow()
	r.start("two")
	r.addDisk(site.Node{Role: site.Store, Index: 6, Host: "new", Rack: 1})
	r.pass(time.Second)
	parts := span(0, blockIDs)
	parts[0].Fill = 2
	r.park(parts, 0, 6)
	r.cutRunTwo(1)
	r.pass(time.Second)
	r.disks = r.disks[:6]
	putBack := r.mirrorsNow()
	r.goOnFrom(rollBack)
	putBack()
	r.passTakingBack(5 * time.Second)
	r.stand("store-6", model.Absent)
	r.wantComplete(2, 1)
}

func TestALostFillsFurtherRunsKeepTheirNumbersAndReturn(t *testing.T) {
	for _, chosen := range []ids.Run{0, 1} {
		r := newRig(t, 2)
		if r.finish(); chosen != 0 {
			r.history.NoteChosen("op", chosen)
			r.pass(time.Second)
		}
		rollBack := r.mirrorsNow()
		r.start("two")
		r.pass(time.Second)
		further := r.nextRun(0)
		putBack := r.mirrorsNow()
		if r.goOnFrom(rollBack); r.fills.NextNumber() <= further && !r.history.OwesSkip() {
			t.Errorf("the next run would be another run %d", further)
		}
		putBack()
		if r.passTakingBack(5 * time.Second); r.fills.Run(further) == nil {
			t.Errorf("run %d is not taken back", further)
		}
	}
}
