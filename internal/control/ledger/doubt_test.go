package ledger

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

// losses are the ways in which a store can lack its files. Each returns the way back.
var losses = map[string]func(r *rig, store int) (back func()){
	"written off": func(r *rig, store int) func() {
		d := r.disks[store]
		r.silence(store)
		r.stand(d.node.Name(), model.Absent)
		return func() { r.stand(d.node.Name(), model.Present); d.restart() }
	},
	"not mounted": func(r *rig, store int) func() {
		d := r.disks[store]
		files := maps.Clone(d.files)
		d.wipe()
		return func() { d.files = files; d.restart() }
	},
	"rolled back": func(r *rig, store int) func() {
		d := r.disks[store]
		files := maps.Clone(d.files)
		clear(d.files)
		d.restart()
		return func() { maps.Copy(d.files, files); d.restart() }
	},
}

// inDoubt closes block 0 without the released result on its first 60 IDs, whose two stores lack it.
func inDoubt(t *testing.T, loss string, grade parcel.Grade) (r *rig, back func()) {
	r = newRig(t, 2)
	r.cut(2, true)
	r.write(r.park(span(100, 200), 0, 2), span(100, 200), 4)
	r.pass(TickPeriod)
	r.park(span(0, 60), 0, 2)
	r.disks[0].silent, r.disks[2].silent = true, true
	back0, back2 := losses[loss](r, 0), losses[loss](r, 2)
	r.park(graded(grade, span(0, 100)), 1, 3)
	r.drain(1, 3)
	r.drain(1, 3)
	return r, func() { back0(); back2() }
}

func TestAWholeResultThatReturnsBeatsWhateverCountedWithoutIt(t *testing.T) {
	for loss := range losses {
		for _, grade := range append(lesserGrades, parcel.ProvisionalDead) {
			t.Run(fmt.Sprint(loss, ", grade ", grade), func(t *testing.T) {
				r, back := inDoubt(t, loss, grade)
				if b := r.blocks(1)[0]; b.State != model.Damaged || b.Counts.DeadTime != 100 {
					t.Fatalf("without the stores the block is %s, with %+v", b.State, b.Counts)
				}
				r.elect()
				back()
				whole := segment.ID{Kind: segment.Buffer, Name: r.names - 1, Bytes: 1}
				if judged := r.judgedFrom(); judged[whole] != 60 {
					t.Errorf("with them, stage two judges %v", judged)
				}
				var dead uint64 = 40
				if loss == "written off" && grade != parcel.ProvisionalDead { // the doubt has ended, so the deferred verdicts count too
					dead = 0
				}
				if counts := r.blocks(1)[0].Counts; counts.Rejected != 100-dead || counts.DeadTime != dead {
					t.Errorf("with them it has %+v", counts)
				}
				r.wantInHistory("block reopened", "block 0")
				if dead > 0 && grade != parcel.ProvisionalDead {
					r.must(r.CloseBlock("op", userapi.CloseBlock{Run: 1}, r.clock))
					if r.judgedFrom(); r.blocks(1)[0].Counts.Rejected != 100 {
						t.Errorf("after the operator's word it has %+v", r.blocks(1)[0].Counts)
					}
				}
			})
		}
	}
}

func TestIncompleteStillCountsIfNoWholeResultCanBeMissing(t *testing.T) {
	for name, c := range map[string]struct {
		lost  []int
		block uint64
	}{"one rack is lost": {[]int{0, 3}, 0}, "the block began after the losses": {[]int{0, 2}, 30}} {
		r := newRig(t, 1)
		r.silence(c.lost...)
		r.writeOn(time.Minute, 1, 5)
		for _, i := range c.lost {
			r.stand(r.disks[i].node.Name(), model.Absent)
		}
		r.cut(c.block+1, false)
		only := r.park(graded(parcel.ProvisionalIncomplete, span(c.block*blockIDs, (c.block+1)*blockIDs)), 1, 5)
		r.pass(time.Second)
		t.Run(name, func(t *testing.T) { r.TB = t; r.wantWinners(int(c.block), only) })
	}
}

// freeFirstBlock makes one request to free block 0.
func (r *rig) freeFirstBlock() error {
	freed := model.Freed{URL: "file:///tape", SHA256: strings.Repeat("0", 64), Segment: r.blocks(1)[0].Archive.Segment}
	_, err := r.Free("op", userapi.Free{Run: 1, Blocks: map[uint64]model.Freed{0: freed}}, r.clock)
	return err
}

func TestABlockIsNotFreedUntilTheResultsThatMayReturnHave(t *testing.T) {
	r, back := inDoubt(t, "written off", parcel.ProvisionalDead)
	if err := r.freeFirstBlock(); !errors.Is(err, rpc.ErrConflict) || r.blocks(1)[0].Freeable() {
		t.Fatalf("freeing gave %v", err)
	}
	back()
	for range 30 {
		if r.pass(TickPeriod); r.blocks(1)[0].Freeable() {
			t.Fatal("the block is final before the result has counted")
		}
	}
	r.drain(1, 3)
	r.drain(1, 3)
	r.must(r.freeFirstBlock())
}

func TestABlockInDoubtIsFreedOnTheOperatorsWord(t *testing.T) {
	r, _ := inDoubt(t, "not mounted", parcel.ProvisionalDead)
	if err := r.freeFirstBlock(); !errors.Is(err, rpc.ErrConflict) {
		t.Fatalf("freeing gave %v", err)
	}
	r.must(r.CloseBlock("op", userapi.CloseBlock{Run: 1}, r.clock))
	r.pass(time.Second)
	r.must(r.freeFirstBlock())
}

func TestAStoreThatNeverLearntItsLedgerDoesNotCountAsEmptied(t *testing.T) {
	r := newRig(t, 2)
	r.addDisk(site.Node{Role: site.Store, Index: 6, Host: "new", Rack: 1})
	r.call(r.disks[6]) // the reply is lost
	r.disks[6].restart()
	r.disks[0].wipe()
	r.cut(1, false)
	only := r.park(graded(parcel.ProvisionalIncomplete, span(0, 100)), 1, 5)
	r.pass(2 * time.Second)
	r.wantWinners(0, only)
}

func TestANewLeaderKnowsWhichStoreNeverLearntItsLedger(t *testing.T) {
	r := newRig(t, 2)
	r.addDisk(site.Node{Role: site.Store, Index: 6, Host: "new", Rack: 1})
	r.call(r.disks[6]) // the reply is lost
	r.elect()
	r.disks[6].restart()
	r.disks[0].wipe()
	r.cut(1, false)
	only := r.park(graded(parcel.ProvisionalIncomplete, span(0, 100)), 1, 5)
	r.pass(2 * time.Second)
	r.wantWinners(0, only)
}

func TestALossAfterTheAllClearCastsNoDoubt(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, false)
	r.disks[0].wipe()
	for r.pass(TickPeriod); !r.Status(r.clock).Storage.AllClear(0); {
		r.pass(TickPeriod)
	}
	r.elect()
	r.disks[2].wipe()
	only := r.park(graded(parcel.ProvisionalIncomplete, span(0, 100)), 1, 3)
	r.pass(2 * time.Second)
	r.wantWinners(0, only)
}

func TestANewLeaderKnowsWhichStoreWasLongSilentAtALoss(t *testing.T) {
	r := newRig(t, 1)
	r.cut(1, false)
	r.silence(0)
	r.writeOn(time.Minute, 1, 2)
	r.disks[2].wipe()
	r.pass(TickPeriod)
	r.elect()
	r.disks[0].wipe()
	only := r.park(graded(parcel.ProvisionalIncomplete, span(0, 100)), 1, 3)
	r.pass(2 * time.Second)
	r.wantWinners(0, only)
}

// Control cannot hear the two stores, and the farm goes on writing to them.
func TestADoubtReachesAsFarAsTheWritesToAStoreThatIsWrittenOff(t *testing.T) {
	r := newRig(t, 1)
	r.silence(0, 2)
	r.writeOn(time.Minute, 0, 2)
	r.stand("store-0", model.Absent)
	r.stand("store-2", model.Absent)
	r.cut(61, false)
	r.park(graded(parcel.ProvisionalIncomplete, span(60*blockIDs, 61*blockIDs)), 1, 3)
	r.drain(1, 3)
	if counts := r.blocks(1)[60].Counts; counts.DeadTime != blockIDs {
		t.Errorf("the block has %+v", counts)
	}
	r.wantInHistory("verdicts deferred", "block 60")
}
