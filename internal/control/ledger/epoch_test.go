package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
)

func TestALateAttemptThatStoresStartWithChangesNoFinalBlock(t *testing.T) {
	r, _, back := onOldDisks(t, parcel.ProvisionalDead)
	r.elect()
	late := r.park(span(40, 100), 1, 3)
	r.disks[1].restart()
	r.disks[3].restart()
	r.drain(1, 3)
	r.drain(1, 3)
	if b := r.blocks(1)[0]; b.Counts.DeadTime != blockIDs || !b.Final() {
		t.Fatalf("the block is %+v", b)
	}
	r.wantOn(late, 1, 3)
	if back(); r.blocks(1)[0].Counts.Rejected != 60 {
		t.Errorf("with the result that was hidden, the block has %+v", r.blocks(1)[0].Counts)
	}
}

// The result is written between two losses of power, and only the second hides it.
func TestAResultIsLateOnlyForTheDeadTimeBeforeIt(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, true)
	powerCut := func(dead []model.Part) {
		r.disks[0].restart()
		r.disks[2].restart()
		r.park(provisional(dead), 1, 3)
		r.drain(1, 3)
	}
	powerCut(span(0, 50))
	between := r.park(span(0, 100), 0, 2)
	hidden := *r.disks[0].files[between]
	delete(r.disks[0].files, between)
	delete(r.disks[2].files, between)
	powerCut(span(50, 100))
	r.wantStates(model.Damaged)
	for _, d := range []*disk{r.disks[0], r.disks[2]} {
		d.files[between] = new(hidden)
		d.restart()
	}
	r.drain(1, 3)
	if r.drain(1, 3); r.blocks(1)[0].Counts.Rejected != 50 {
		t.Errorf("the block has %+v", r.blocks(1)[0].Counts)
	}
}

func TestMergedEpochsCallNoEarlierSegmentLate(t *testing.T) {
	var s shaken
	const last = 3 * maxEpochs
	for epoch := range uint32(last) {
		s.addYielding(ids.Of(ids.One(uint64(epoch+1))), epoch+1)
	}
	for epoch := range uint32(last) {
		if late := s.deadBefore(epoch); late.Span().End > uint64(epoch)+1 {
			t.Errorf("a segment of epoch %d is late for %v", epoch, late)
		}
	}
	if len(s.Epochs) > maxEpochs || s.deadBefore(last).Len() != last {
		t.Errorf("there are %d entries, with %v", len(s.Epochs), s.deadBefore(last))
	}
}

func TestASiteWithoutDeadTimeInAShakenBlockHasNoEpoch(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, true)
	r.park(provisional(span(0, 50)), 1, 3)
	r.pass(5 * time.Second)
	r.disks[0].restart()
	r.disks[2].restart()
	r.park(span(50, 100), 1, 3)
	r.drain(1, 3)
	if b := r.blocks(1)[0]; b.State == model.Open || r.head.Epoch != 0 {
		t.Errorf("the block is %s, and the epoch %d", b.State, r.head.Epoch)
	}
}
