package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/custody"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
)

// putBack restarts two stores with one more file. They keep their mirrors, which have seen what counted without it.
func (r *rig) putBack(id segment.ID, grade parcel.Grade) {
	for _, d := range []*disk{r.disks[0], r.disks[2]} {
		d.files[id] = &file{parts: graded(grade, span(0, 60))}
		d.restart()
	}
	r.drain(1, 3)
	r.drain(1, 3)
}

func TestAWholeResultThatIsPutBackOnOldDisksBeatsItsDeadTime(t *testing.T) {
	for _, after := range []time.Duration{0, 2 * time.Minute} {
		r, released, _ := onOldDisks(t, parcel.ProvisionalDead)
		r.pass(after)
		if r.putBack(released, parcel.Firm); r.blocks(1)[0].Counts.Rejected != 60 {
			t.Errorf("after %v, the block has %+v", after, r.blocks(1)[0].Counts)
		}
	}
}

func TestAResultThatIsPutBackIsKeptIfALesserOneHasWon(t *testing.T) {
	for _, c := range []struct {
		won, back parcel.Grade
		kept      bool
	}{
		{parcel.ProvisionalIncomplete, parcel.Firm, true},
		{parcel.ProvisionalMasked, parcel.Firm, true},
		{parcel.ProvisionalIncomplete, parcel.ProvisionalMasked, true},
		{parcel.ProvisionalMasked, parcel.ProvisionalMasked, false},
		{parcel.ProvisionalIncomplete, parcel.ProvisionalIncomplete, false},
	} {
		r, released, _ := onOldDisks(t, c.won)
		r.putBack(released, c.back)
		r.elect()
		if r.pass(2 * custody.ReviewKeptEvery); c.kept {
			r.wantKept(0, 60)
		} else {
			r.wantKept(0, 0)
			r.wantOnlyArchives()
		}
	}
}

func TestAResultThatIsPutBackAfterItsBlockWasFreedIsKeptByTheNextLeaderToo(t *testing.T) {
	r, released, _ := onOldDisks(t, parcel.ProvisionalDead)
	r.freeFirstBlockWholly()
	r.putBack(released, parcel.Firm)
	r.elect()
	r.pass(2 * custody.ReviewKeptEvery)
	r.wantKept(0, 60)
}

// Of the released result's 60 IDs, 30 have become dead time.
func TestAResultThatWinsOnlyItsDeadTimeIsKeptForTheRest(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, true)
	r.disks[0].restart()
	r.disks[2].restart()
	r.park(append(graded(parcel.ProvisionalIncomplete, span(0, 30)), provisional(span(30, 100))...), 1, 3)
	r.drain(1, 3)
	released := segment.ID{Kind: segment.Buffer, Name: 99, Bytes: 1}
	for _, d := range []*disk{r.disks[0], r.disks[2]} {
		d.files[released] = &file{parts: span(0, 60)}
		d.restart()
	}
	r.pass(time.Second)
	for range 2 {
		r.elect()
		r.drain(1, 3)
		r.pass(2 * custody.ReviewKeptEvery)
		r.wantKept(0, 30)
	}
	if counts := r.blocks(1)[0].Counts; counts.DeadTime != 40 {
		t.Errorf("the block has %+v", counts)
	}
}

func TestAResultThatWinsInOneBlockIsKeptForAnotherThatWasFreed(t *testing.T) {
	r := newRig(t, 2)
	r.cut(2, true)
	r.disks[0].restart()
	r.disks[2].restart()
	r.park(provisional(span(0, 200)), 1, 3)
	r.drain(1, 3)
	r.freeFirstBlockWholly()
	released := segment.ID{Kind: segment.Buffer, Name: 99, Bytes: 1}
	for _, d := range []*disk{r.disks[0], r.disks[2]} {
		d.files[released] = &file{parts: span(0, 200)}
		d.restart()
	}
	r.drain(1, 3)
	r.drain(1, 3)
	if r.wantKept(0, blockIDs); r.blocks(1)[1].Counts.Rejected != blockIDs {
		t.Errorf("the block that was not freed has %+v", r.blocks(1)[1].Counts)
	}
}

func (r *rig) freeFirstBlockWholly() {
	for range 100 {
		if r.must(r.freeFirstBlock()); r.blocks(1)[0].Freed != nil {
			return
		}
		r.pass(TickPeriod)
	}
	r.Fatal("the block is not freed")
}
