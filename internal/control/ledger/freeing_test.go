package ledger

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

// transferred has a finished run of three blocks, and the request that frees them.
func transferred(t *testing.T) (*rig, userapi.Free) {
	r := newRig(t, 2)
	r.cut(3, true)
	r.park(span(0, 300), 0, 1)
	r.drain(0, 2)
	request := userapi.Free{Run: 1, Blocks: map[uint64]model.Freed{}}
	for _, b := range r.blocks(1) {
		request.Blocks[b.Block] = model.Freed{URL: "file:///tape/run-1", Segment: b.Archive.Segment, SHA256: strings.Repeat("ab", 32)}
	}
	return r, request
}

// tryFree repeats the call for a while, as the command does.
func (r *rig) tryFree(request userapi.Free, d time.Duration) (done bool) {
	r.Helper()
	for range d / TickPeriod {
		waiting, err := r.Free("op", request, r.clock)
		if !errors.Is(err, catalog.ErrAgain) && !errors.Is(err, rpc.ErrNotReady) {
			r.must(err)
		}
		if r.pass(TickPeriod); waiting == 0 && err == nil {
			return true
		}
	}
	return false
}

func (r *rig) wantFreed(request userapi.Free) {
	r.Helper()
	r.pass(10 * time.Second)
	r.wantStates(model.Complete, model.Complete, model.Complete)
	r.wantOnlyArchives()
	for _, b := range r.blocks(1) {
		if want := request.Blocks[b.Block]; b.Freed == nil || *b.Freed != want || len(r.holders(want.Segment)) > 0 {
			r.Fatalf("block %d is freed as %+v, want %+v; the stores have %v", b.Block, b.Freed, want, r.files())
		}
	}
}

func TestAFreedRunOutlivesControlAndARackAndItsOldArchivesStayDeleted(t *testing.T) {
	r, request := transferred(t)
	old := map[segment.ID]file{}
	for _, freed := range request.Blocks {
		old[freed.Segment] = *r.disks[2].files[freed.Segment]
	}
	if !r.tryFree(request, 10*time.Second) || len(r.holders(request.Blocks[2].Segment)) > 0 {
		t.Fatalf("the stores have %v", r.files())
	}
	r.disks[0].wipe()
	r.disks[3].wipe()
	r.restore(nil)
	r.recover()
	for id, f := range old { // a store comes back with an old disk
		r.disks[2].files[id] = &f
	}
	r.disks[2].restart()
	r.wantFreed(request)
	r.wantInHistory("transfer free", "run 1 to file:///tape/run-1")
	if slices.ContainsFunc(r.History(0), func(c model.Change) bool { return c.Action == "data destroyed" }) {
		t.Errorf("the history has a loss: %+v", r.History(0))
	}

	for number, freed := range request.Blocks {
		freed.URL = "file:///elsewhere/run-1"
		request.Blocks[number] = freed
	}
	r.tryFree(request, 10*time.Second)
	r.wantFreed(request)
}

func TestAnArchiveStaysUntilItsReplacementIsOnTwoRacks(t *testing.T) {
	r, request := transferred(t)
	r.disks[2].failing = true
	if r.tryFree(request, 10*time.Second) {
		t.Fatal("freed with one replacement")
	}
	r.pass(2 * bulletin.FreePatience)
	r.wantOnlyArchives()
	r.wantOn(request.Blocks[0].Segment, 0, 2)
	r.disks[2].failing = false
	r.tryFree(request, 10*time.Second)
	r.wantFreed(request)
}

func TestAFreedBlockLosesNoVerdictWithBothItsStores(t *testing.T) {
	r, request := transferred(t)
	r.tryFree(request, 10*time.Second)
	r.pass(10 * time.Second)
	r.disks[0].wipe()
	r.disks[2].wipe()
	r.pass(10 * time.Second)
	if b := r.blocks(1)[0]; b.Freed == nil || len(b.Gone)+len(b.Archive.Stores) > 0 {
		t.Errorf("the block is %+v", b)
	}
}

func TestOnlyTheArchiveOfAFinalBlockIsFreed(t *testing.T) {
	r, request := transferred(t)
	good := request.Blocks[0]
	for _, bad := range []model.Freed{
		request.Blocks[1],
		{URL: "s3://key:secret@bucket", Segment: good.Segment, SHA256: good.SHA256},
		{URL: good.URL, Segment: good.Segment},
	} {
		if _, err := r.Free("op", userapi.Free{Run: 1, Blocks: map[uint64]model.Freed{0: bad}}, r.clock); !errors.As(err, new(*rpc.Error)) {
			t.Errorf("%+v: %v", bad, err)
		}
	}

	r = newRig(t, 2)
	r.cut(2, false)
	r.park(span(0, 50), 0, 1)
	r.must(r.CloseBlock("op", userapi.CloseBlock{Run: 1}, r.clock))
	r.drain(0, 2)
	r.wantStates(model.Damaged, model.Open)
	good.Segment = r.blocks(1)[0].Archive.Segment
	for number := range uint64(2) {
		if _, err := r.Free("op", userapi.Free{Run: 1, Blocks: map[uint64]model.Freed{number: good}}, r.clock); !errors.Is(err, rpc.ErrConflict) {
			t.Errorf("block %d: %v", number, err)
		}
	}
}

func TestAResultPastTheEndOfAFreedRunIsDecidedInALateRun(t *testing.T) {
	r, request := transferred(t)
	r.tryFree(request, 10*time.Second)
	r.park([]model.Part{{Fill: 1, Block: 2, IDs: ids.Of(ids.Range{First: 300, End: 310})}}, 4, 5)
	r.drainLate()
	r.wantStates(model.Complete, model.Complete, model.Complete)
	r.wantRuns(ids.Range{End: 300}, ids.Range{First: 300, End: 310})
}

// One fault at each step of a freeing, and every block stays readable as the ledger names it.
func TestFreeingSurvivesAFaultAtAnyMoment(t *testing.T) {
	faults := map[string]func(*rig, *disk){
		"election":     func(r *rig, _ *disk) { r.elect() },
		"restart":      func(_ *rig, d *disk) { d.restart() },
		"wipe":         func(_ *rig, d *disk) { d.wipe() },
		"silence":      func(r *rig, d *disk) { d.silent = true; r.pass(2 * tracker.SilentAfter); d.silent = false },
		"control lost": func(r *rig, _ *disk) { r.restore(nil); r.recover() },
	}
	for name, fault := range faults {
		for step := range 12 {
			t.Run(fmt.Sprint(name, step), func(t *testing.T) {
				r, request := transferred(t)
				random := rand.New(rand.NewPCG(uint64(step), 0))
				for tick := range 300 {
					if tick == step {
						fault(r, r.disks[2*random.IntN(2)])
					}
					done := r.tryFree(request, TickPeriod)
					for number, b := range r.fills.Get(1).Blocks {
						if len(r.holders(*b.Archive)) == 0 {
							t.Fatalf("tick %d: block %d has no copy of %v", tick, number, b.Archive)
						}
					}
					if done && tick >= step {
						break
					}
				}
				r.wantFreed(request)
			})
		}
	}
}

func TestALateAttemptAtTheDeadTimeOfAFreedBlockIsDeletedLikeAnyOther(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, true)
	r.silence(2)
	r.stand("store-2", model.Absent)
	r.park(graded(parcel.ProvisionalDead, span(0, 100)), 1, 3)
	r.drain(1, 3)
	freed := model.Freed{URL: "file:///tape", SHA256: strings.Repeat("0", 64), Segment: r.blocks(1)[0].Archive.Segment}
	if !r.tryFree(userapi.Free{Run: 1, Blocks: map[uint64]model.Freed{0: freed}}, 10*time.Second) {
		t.Fatal("the block is not freed")
	}
	late := r.park(span(0, 60), 1, 3)
	r.drain(1, 3)
	r.wantOn(late)
}

func TestNoBlockIsFreedOnceItsCallerHasGone(t *testing.T) {
	r, request := transferred(t)
	r.disks[0].failing, r.disks[2].failing = true, true
	r.tryFree(request, 5*time.Second)
	r.disks[0].failing, r.disks[2].failing = false, false
	r.pass(2 * bulletin.FreePatience)
	for _, b := range r.blocks(1) {
		if b.Freed != nil || b.Archive.Segment != request.Blocks[b.Block].Segment {
			t.Errorf("block %d is freed to %+v", b.Block, b.Freed)
		}
	}
	r.wantOnlyArchives()
}

func TestAStoreWithNoByteLeftIsFreedByTheOthers(t *testing.T) {
	r, request := transferred(t)
	r.disks[0].failing, r.disks[0].next.Room.DiskFull = true, true
	r.disks[3].next.Room.DiskFull = true
	if !r.tryFree(request, 20*time.Second) {
		t.Fatal("the blocks are not freed")
	}
	r.wantFreed(request)
}

func TestARepeatedFreeDoesNotUndoAMove(t *testing.T) {
	r, request := transferred(t)
	for range 10 * time.Second / TickPeriod {
		_, _ = r.FreeOnce("first", "op", request, r.clock)
		r.pass(TickPeriod)
	}
	moved := userapi.Free{Run: 1, Blocks: map[uint64]model.Freed{}}
	for block, freed := range request.Blocks {
		freed.URL = "file:///moved/run-1"
		moved.Blocks[block] = freed
	}
	if r.blocks(1)[0].Freed == nil || !r.tryFree(moved, time.Second) {
		t.Fatal("the blocks were not freed and moved")
	}
	waiting, err := r.FreeOnce("first", "op", request, r.clock)
	if r.pass(time.Second); waiting != 0 || err != nil || r.blocks(1)[0].Freed.URL != "file:///moved/run-1" {
		t.Errorf("the repeat gave %d, %v, and block 0 is in %v", waiting, err, r.blocks(1)[0].Freed)
	}
}

func TestFiledBlocksAreFreedThoughTheRequestsAreFarApart(t *testing.T) {
	r, request := transferred(t)
	for range 4 {
		r.pass(bulletin.FreePatience / 2)
		r.tryFree(request, 2*TickPeriod) // the first call may only fetch the manifests
	}
	r.wantFreed(request)
}
