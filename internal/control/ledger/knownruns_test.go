package ledger

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/mirror/mirrortest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

// mirrorsNow returns the function that takes every store's mirror and mark back to what they are now.
func (r *rig) mirrorsNow() (rollBack func()) {
	var saved []mirrortest.Memory
	for _, d := range r.disks {
		saved = append(saved, d.mirror.Clone())
	}
	return func() {
		for i, d := range r.disks {
			d.mirror = &saved[i]
			d.restart()
		}
	}
}

// finish takes the open run to its end, with one archived block.
func (r *rig) finish() {
	r.park(span(0, blockIDs), 0, 1)
	r.cut(1, true)
	r.pass(time.Second)
	r.drain(0, 1)
}

func (r *rig) needsLoseData(cause string, hear func()) {
	r.Helper()
	hear()
	if _, err := r.tryRecover(userapi.Recover{}); !errors.Is(err, rpc.ErrConflict) || !strings.Contains(err.Error(), cause) {
		r.Fatalf("a plain recovery gave %v", err)
	}
	if state, err := r.tryRecover(userapi.Recover{LoseData: true}); !state.Done {
		r.Fatalf("with --lose-data it gave %+v, %v", state, err)
	}
	r.pass(time.Second)
}

func TestNoRunThatAReadoutKnowsIsForgottenOrNumberedAgain(t *testing.T) {
	for _, disk := range []string{"empty", "as old as the stores'"} {
		r := newRig(t, 2)
		r.finish()
		backup, rollBack := r.backup(), r.mirrorsNow()
		r.start("two")
		beat := nodeapi.Heartbeat{Node: site.Node{Role: site.Readout}, Knows: r.Orders().Epoch()}
		if rollBack(); disk == "empty" {
			backup = nil
		}
		r.restore(backup)
		r.needsLoseData("readout-0 has taken a run 2", func() {
			r.Heard(&beat, r.clock)
			if run, err := r.StartRun("op", userapi.StartRun{Block: time.Second}, nil, r.clock); err == nil {
				t.Fatalf("with a disk that is %s, run %d starts again", disk, run.Number)
			}
		})
		if r.Orders().Epoch().Lacks(beat.Knows) {
			t.Errorf("with a disk that is %s, a readout at %+v refuses orders of %+v", disk, beat.Knows, r.Orders().Epoch())
		}
		if fill := r.start("three"); fill.Number < timeline.MostChosen { // the lost fill may have had further runs
			t.Errorf("with a disk that is %s, the next run is number %d", disk, fill.Number)
		}
	}
}

// A release that keeps no mirror has gone on from a backup, so the stores' mirror and the ledger each have what the other lacks.
func TestARecoveryKeepsTheRunsThatOnlyTheStaleLedgerHas(t *testing.T) {
	r := newRig(t, 2)
	r.finish()
	backup, asAtBackup := r.backup(), r.mirrorsNow()
	r.elect()
	r.pass(time.Second)
	asAfterUpgrade := r.mirrorsNow()
	asAtBackup()
	r.restore(backup)
	two := r.start("two")
	r.pass(time.Second)
	backup = r.backup()
	asAfterUpgrade()
	r.restore(backup)
	r.needsLoseData("has a run 2 that the mirror", func() {})
	if runs := r.Runs(); len(runs) != 2 || !runs[1].Start.Equal(two.Start) {
		t.Errorf("the runs are %+v", runs)
	}
}

// Earlier versions skipped no numbers in a recovery, so a ledger that they recovered can have a second run 2.
func TestTheArchiveOfALostRunIsNotReplacedByAnotherRunOfItsNumber(t *testing.T) {
	r := newRig(t, 2)
	r.finish()
	lost := segment.ID{Kind: segment.Archive, Name: (r.txn.Head.Term + 3) << persist.TermShift, Bytes: 1}
	for _, d := range r.disks {
		d.silent = d.node.Rack != 0
	}
	r.restore(nil)
	if state, err := r.tryRecover(userapi.Recover{LoseData: true}); err != nil {
		t.Fatalf("it gave %+v, %v", state, err)
	}
	for _, d := range r.disks {
		d.silent = false
	}
	for range 5 {
		r.elect()
		r.pass(time.Second)
	}
	r.undoSkip()
	r.start("two")
	parts := span(0, blockIDs)
	parts[0].Fill = 2
	r.park(parts, 0, 1)
	for range 2 {
		_, err := r.ReportBlocks(nodeapi.BlockReport{Fill: 2, Blocks: []model.BlockCut{{End: blockIDs, Menu: "v1"}}, Total: 1}, r.clock)
		r.must(err)
		r.drain(0, 1)
	}
	if state := r.blocks(2)[0].State; state != model.Complete {
		t.Fatalf("the new run's block is %s", state)
	}
	r.write(lost, parts, 4, 5)
	r.pass(time.Minute)
	r.wantOn(lost, 4, 5)
}

// The stores that have the first run 2's parcels are silent during the recovery, or answer but have not heard of that run.
func TestTheParcelsOfALostRunWinNothingInAnotherRunOfItsNumber(t *testing.T) {
	for _, away := range []bool{true, false} {
		r := newRig(t, 2)
		r.finish()
		parts := span(0, blockIDs)
		parts[0].Fill = 2
		lost, holders := segment.ID{Kind: segment.Buffer, Name: 1 << 50, Bytes: 1}, []int{1, 3}
		for _, d := range r.disks {
			d.silent = d.node.Rack == 2 || d.node.Index%2 == 1 && away || d.node.Index == 3
		}
		if !away {
			holders = []int{1}
		}
		r.restore(nil)
		r.write(lost, parts, holders...)
		if state, err := r.tryRecover(userapi.Recover{LoseData: true}); err != nil {
			t.Fatalf("it gave %+v, %v", state, err)
		}
		r.pass(time.Second)
		r.undoSkip()
		r.start("two")
		for _, d := range r.disks {
			d.silent = false
		}
		for range 2 {
			r.pass(time.Minute)
			if claimed := r.fills.Get(2).Claimed; len(claimed) > 0 {
				t.Fatalf("away %v: the lost run's parcels have won %v", away, claimed)
			}
			r.elect()
		}
		if r.pass(time.Second); len(r.Orders().Stores) != len(r.disks) {
			t.Errorf("away %v: only %v take writes", away, r.Orders().Stores)
		}
		r.park(parts, 1, 3)
		for range 2 {
			_, err := r.ReportBlocks(nodeapi.BlockReport{Fill: 2, Blocks: []model.BlockCut{{End: blockIDs, Menu: "v1"}}, Total: 1}, r.clock)
			r.must(err)
			r.drain(0, 1)
		}
		if r.pass(time.Minute); r.blocks(2)[0].State != model.Complete {
			t.Errorf("away %v: the new run's block is %s", away, r.blocks(2)[0].State)
		}
		r.wantOn(lost, holders...)
	}
}

func TestWhatIsLeftOfALostRunIsKeptAndMakesNoLateRun(t *testing.T) {
	r := newRig(t, 2)
	r.finish()
	rollBack := r.mirrorsNow()
	r.start("two")
	beat := nodeapi.Heartbeat{Node: site.Node{Role: site.Readout}, Knows: r.Orders().Epoch()}
	rollBack()
	r.restore(nil)
	r.needsLoseData("readout-0 has taken a run 2", func() { r.Heard(&beat, r.clock) })
	beat.Leftovers = []ids.Fill{2}
	if r.Heard(&beat, r.clock); len(r.Orders().Late) > 0 || !slices.Equal(r.Orders().Lost, beat.Leftovers) {
		t.Errorf("the late fills are %+v, and the lost ones %v", r.Orders().Late, r.Orders().Lost)
	}
	parts := span(0, blockIDs)
	parts[0].Fill = 2
	parked := segment.ID{Kind: segment.Buffer, Name: 1 << 50, Bytes: 1}
	r.write(parked, parts, 0, 1)
	if r.pass(time.Minute); len(r.Runs()) != 2 {
		t.Errorf("the runs are %+v", r.Runs())
	}
	r.wantOn(parked, 0, 1)
}
