package ledger

import (
	"encoding/json"
	"errors"
	"os"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

// wantBlock checks the state, the dead time and the revision of a block of run 1.
func (r *rig) wantBlock(number int, state model.BlockState, dead uint64, revision uint32) {
	r.Helper()
	b := r.blocks(1)[number]
	if b.State != state || b.Counts.DeadTime != dead || b.Revision != revision || len(b.Gone) > 0 {
		r.Fatalf("block %d is %s at revision %d, with %d dead and %v destroyed; want %s at revision %d, with %d dead",
			number, b.State, b.Revision, b.Counts.DeadTime, b.Gone, state, revision, dead)
	}
}

// allDead finishes a run whose blocks are nothing but dead time, with no fault of any store.
func allDead(t *testing.T, blocks uint64) *rig {
	r := newRig(t, 2)
	r.cut(blocks, true)
	r.park(provisional(span(0, blocks*blockIDs)), 0, 1)
	r.drain(1, 3)
	r.drain(1, 3)
	return r
}

func TestEachLateResultFillsDeadTimeAndRaisesTheRevision(t *testing.T) {
	for name, begin := range map[string]func(*testing.T) *rig{
		"with sound stores": func(t *testing.T) *rig { return allDead(t, 1) },
		"after a power cut": func(t *testing.T) *rig { r, _, _ := onOldDisks(t, parcel.ProvisionalDead); return r },
		"with a store written off": func(t *testing.T) *rig {
			r := newRig(t, 2)
			r.withoutStore2(parcel.ProvisionalDead, true)
			r.drain(1, 3)
			return r
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := begin(t)
			late := func(parts []model.Part, stores ...int) {
				r.park(parts, stores...)
				r.drain(1, 3)
				r.elect()
				r.drain(1, 3)
			}
			r.wantBlock(0, model.Damaged, 100, 0)
			late(span(0, 60), 1, 3)
			r.wantBlock(0, model.Damaged, 40, 1)
			late(append(span(0, 60), provisional(span(60, 100))...), 1, 3) // it adds nothing
			r.wantBlock(0, model.Damaged, 40, 1)
			late(span(50, 100), 4) // repair makes its second copy
			r.wantBlock(0, model.Complete, 0, 2)
			if run := r.Runs()[0]; run.Revisions != 2 || run.Totals.Rejected != 100 || run.Totals.DeadTime != 0 || !run.Drained {
				t.Errorf("the run is %+v", run)
			}
			r.wantInHistory("block reopened", "revision 2")
		})
	}
}

func TestALateResultFillsDeadTimeThoughTheLeaderChangesAtAnyMoment(t *testing.T) {
	for step := range 30 {
		r := allDead(t, 1)
		r.park(lackingBoards(1, span(0, 60)), 2)
		r.pass(time.Duration(step) * TickPeriod)
		r.elect()
		r.drain(1, 3)
		r.drain(1, 3)
		r.wantBlock(0, model.Damaged, 40, 1)
		r.wantOnlyArchives()
	}
}

func TestAResultThatComesBeforeItsBlockClosesRaisesNoRevision(t *testing.T) {
	r := newRig(t, 2)
	r.park(provisional(span(0, 200)), 0, 1) // the ledger has the range of neither block yet
	r.pass(2 * time.Second)
	r.elect()
	r.park(span(90, 200), 0, 1)
	r.pass(2 * time.Second)
	r.cut(2, true)
	r.drain(1, 3)
	r.wantBlock(0, model.Damaged, 90, 0)
	r.wantBlock(1, model.Complete, 0, 0)
}

func TestALateResultFillsDeadTimeInTheBlockThatHasItsIDs(t *testing.T) {
	r := newRig(t, 2)
	r.config.VolumeBlocks = 0
	r.elect()
	r.cut(2, false)
	r.park(append(span(0, 95), provisional(span(95, 100))...), 0, 1)
	r.drain(1, 3)
	r.wantBlock(0, model.Damaged, 5, 0)
	r.park([]model.Part{{Fill: 1, Block: 1, IDs: ids.Of(ids.Range{First: 95, End: 200})}}, 0, 1) // another dispatcher put the boundary at 95
	r.drain(1, 3)
	r.wantBlock(0, model.Complete, 0, 1)
	r.wantBlock(1, model.Complete, 0, 0)
}

func TestFreeingSealsABlock(t *testing.T) {
	r := allDead(t, 1)
	if b := r.blocks(1)[0]; !b.Reopenable || !b.Freeable() || !r.fills.AllClaimed() {
		t.Fatalf("before it is freed, the block is %+v", b)
	}
	r.freeFirstBlockWholly()
	sealed := r.blocks(1)[0]
	r.wantInHistory("blocks sealed", "run 1")
	r.park(span(0, 60), 1, 3)
	r.drain(1, 3)
	r.drain(1, 3)
	r.wantBlock(0, model.Damaged, 100, 0)
	if b := r.blocks(1)[0]; b.Reopenable || b.Archive.Segment != sealed.Archive.Segment {
		t.Errorf("the freed block was %+v, and is %+v", sealed, b)
	}
	r.wantKept(0, 60)
}

func TestABlockIsNotSealedWhileAResultForItIsOnOffer(t *testing.T) {
	r := allDead(t, 1)
	r.must(r.freeFirstBlock())
	r.pass(time.Second) // the stores write the archive without events
	r.park(span(0, 60), 2)
	var err error
	for i := 0; i < 30 && err == nil; i++ {
		r.pass(TickPeriod)
		if b := r.blocks(1)[0]; b.Freed != nil {
			t.Fatal("the block was sealed")
		} else if b.State != model.Open {
			err = r.freeFirstBlock()
		}
	}
	if err != nil && !errors.Is(err, rpc.ErrConflict) {
		t.Fatal(err)
	}
	r.drain(1, 3)
	r.wantBlock(0, model.Damaged, 40, 1)
}

// Hours of overload leave dead time in every block. No record may grow with that, since each is rewritten whole.
func TestScatteredDeadTimeKeepsTheFillsRecordsSmall(t *testing.T) {
	const blocks = 40
	r := newRig(t, 2)
	r.cut(blocks, false)
	var parts []model.Part
	for id := uint64(0); id < blocks*blockIDs; id += 2 {
		parts = append(parts, span(id, id+1)[0], provisional(span(id+1, id+2))[0])
	}
	r.park(parts, 0, 1)
	r.pass(2 * time.Second)
	r.flush()
	if f, record := r.fills.Get(1), r.stored[persist.NumberedKey(persist.FillPrefix, 1)]; len(f.Claimed) != 1 || len(record) > 1000 {
		t.Errorf("the fill has %d claimed ranges, and a record of %d bytes", len(f.Claimed), len(record))
	}
}

// The sample was stored after two racks had restarted. Block 0 has closed as dead time. Block 1 had too, and is open
// again for a result on its first 60 IDs. The range of block 2 is not known, and it is all dead time.
func TestDeadTimeThatFormat4RecordedStillYields(t *testing.T) {
	r := newRig(t, 2)
	text, err := os.ReadFile("testdata/dead-time-v4.json")
	r.must(err)
	r.Ledger, r.stored = nil, nil
	r.must(json.Unmarshal(text, &r.stored))
	r.elect()
	for _, d := range r.disks {
		d.wipe()
		d.next.Ledger = r.txn.Head.ID
	}
	for _, s := range r.segments.ByID {
		first := s.Blocks[0].Block() * blockIDs
		parts := span(first, first+blockIDs)
		if s.ID.Kind == segment.Buffer {
			parts = span(100, 160)
		}
		for _, c := range s.Copies {
			r.disks[c.Store.Node.Index].files[s.ID] = &file{parts: parts}
		}
	}
	r.names = 100
	r.pass(time.Second)
	r.elect()
	r.cut(3, false)
	r.end(3)
	r.drain(1, 3)
	r.drain(1, 3)
	for number, dead := range []uint64{100, 40, 100} {
		r.wantBlock(number, model.Damaged, dead, 0)
	}
	if f := r.fills.Get(1); !f.Claimed.Covers(f.Span()) {
		t.Error("the stores would be swept after every restart")
	}
	r.park(span(0, 300), 1, 3)
	r.drain(1, 3)
	r.drain(1, 3)
	for number := range 3 {
		r.wantBlock(number, model.Complete, 0, 1)
	}
	r.wantOnlyArchives()
}

// The fill's last block is complete, and the stores have yet to show how far the fill reaches.
func TestIDsPastACompleteLastBlockGetABlockOfTheirOwn(t *testing.T) {
	for _, volumeBlocks := range []int{0, 1} {
		r := newRig(t, 2)
		r.config.VolumeBlocks = volumeBlocks
		r.elect()
		r.cut(1, false)
		r.park(span(0, 100), 0, 1)
		r.drain(1, 3)
		r.disks[0].unsealed, r.disks[1].unsealed = true, true
		r.end(1)
		r.park([]model.Part{{Fill: 1, IDs: ids.Of(ids.Range{First: 100, End: 110})}}, 3, 4)
		r.pass(time.Second)
		r.disks[0].unsealed, r.disks[1].unsealed = false, false
		r.drainLate()
		r.wantBlock(0, model.Complete, 0, 0)
		var decided uint64
		for _, run := range r.Runs() {
			decided += run.Totals.Rejected
		}
		if end := r.blocks(1)[0].End; end != 100 || decided != 110 {
			t.Errorf("the complete block now ends at %d, and %d events are decided", end, decided)
		}
	}
}

func TestABlockIsShownAsSealedOnlyOnceARecoveryCannotUndoThat(t *testing.T) {
	r := allDead(t, 1)
	for i := 0; i < 100 && r.blocks(1)[0].Freed == nil; i++ {
		r.pass(time.Second)
		r.must(r.freeFirstBlock())
	}
	if given, _ := r.answer(func() { r.blocks(1) }); given {
		t.Error("a reader is told of the seal before it is mirrored")
	}
}
