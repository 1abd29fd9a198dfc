package ledger

import (
	"errors"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/steering"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
)

const reportEvery = 250 * time.Millisecond

// collide reports a stretch of beam with so many events a second, and returns the ID that it reaches.
func (r *rig) collide(lasts time.Duration, rate uint64) uint64 {
	front := &r.fills.Get(1).Front
	for range lasts / reportEvery {
		r.pass(reportEvery)
		r.report(nodeapi.BlockReport{Front: model.Front{BeamNs: int64(r.beamTime()), NextID: front.NextID + rate/4}})
	}
	return front.NextID
}

func TestAMaskBeginsWithinSecondsWheneverTheRateFalls(t *testing.T) {
	for name, c := range map[string]struct {
		before, after uint64
		moves         bool
	}{"never": {3000, 3000, false}, "before the command": {20, 20, true}, "after the command": {3000, 20, true}, "to nothing": {3000, 0, true}} {
		r := newRig(t, 1)
		r.pass(5 * time.Second)
		r.collide(3*time.Second, 3000)
		present := r.collide(2*time.Second, c.before)
		give := func() steering.MaskOrder {
			order, err := r.MaskOnce("token", "op", userapi.MaskBoards{Boards: []int{1}, Masked: true}, 4, r.clock)
			r.must(err)
			return order
		}
		order, given, reached := give(), r.clock, present
		mask, err := r.AwaitMask(order, r.clock)
		for ; errors.Is(err, catalog.ErrAgain); mask, err = r.AwaitMask(order, r.clock) {
			reached = r.collide(reportEvery, c.after)
		}
		if waited := r.clock.Sub(given); waited > 3*time.Second || mask.FromID < present || mask.FromID > reached || (mask.FromID != order.FromID) != c.moves {
			t.Fatalf("%s: a mask that was given at ID %d begins at %d, and the beam is at %d after %v", name, present, mask.FromID, reached, waited)
		}
		r.collide(5*time.Second, c.after)
		r.elect()
		r.pass(time.Second)
		ordered, listed := r.Orders().Open[0].Masks, r.Runs()[0].Masks
		if len(listed) != 1 || listed[0].FromID != mask.FromID || ordered[len(ordered)-1] != listed[0] || (len(ordered) == 2) != c.moves {
			t.Errorf("%s: the answer was %+v, the orders have %+v, and the run lists %+v", name, mask, ordered, listed)
		}
		if again, err := r.AwaitMask(give(), r.clock); err != nil || again.FromID != mask.FromID {
			t.Errorf("%s: the answer was %+v, and a repeat gets %+v and %v", name, mask, again, err)
		}
	}
}

func TestAChangeBehindAnOverdueMaskKeepsItsTurn(t *testing.T) {
	r := newRig(t, 1)
	r.pass(5 * time.Second)
	r.collide(3*time.Second, 3000)
	r.mask(1, true)
	r.collide(2*time.Second, 20)
	r.mask(1, false)
	reached := r.collide(3*time.Second, 20)
	masks := r.Runs()[0].Masks
	if len(masks) != 2 || masks[0].Boards != parcel.SetOf(1) || !masks[1].Boards.Empty() || masks[0].FromID >= masks[1].FromID || masks[1].FromID > reached {
		t.Errorf("with the beam at ID %d, the run lists %+v", reached, masks)
	}
	r.wantInHistory("mask advanced", "the mask [1]")
}
