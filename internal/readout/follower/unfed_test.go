package follower

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// lostHalf is a restarted readout's buffer, which lacks the second half of a fill's hundred events.
type lostHalf struct {
	unreleased
	ended, rewinding bool
	released         ids.Set
}

var secondHalf = ids.Of(ids.Range{First: 50, End: 100})

func (*lostHalf) Lacking(ids.Fill) ids.Set               { return secondHalf }
func (b *lostHalf) Free(_ ids.Fill, released, _ ids.Set) { b.released.AddSet(released) }
func (b *lostHalf) Rewinding(ids.Fill) bool              { return b.rewinding }
func (b *lostHalf) Rewind(_ ids.Fill, again ids.Set) {
	b.ended, b.released = false, b.released.Minus(again)
}

func (b *lostHalf) Progress(ids.Fill, uint64, int) (wire.FillProgress, bool) {
	return wire.FillProgress{NextID: 100, Filled: 50, BeamNs: 1e9, Ended: b.ended, Boundaries: []uint64{0}, Released: b.released.Clone()}, true
}

// endedUnfed is a readout that has given up on its feeders, after they had ended the fill by themselves. All IDs are released,
// and the orders that it returns list the second half as dead time.
func endedUnfed() (*Follower, *lostHalf, model.Orders) {
	fill := model.Fill{Number: 2, Period: model.Period{Start: time.Now(), Block: time.Second}}
	b := &lostHalf{ended: true, released: ids.Of(ids.Range{End: 100})}
	f := New(fill.Start, Config{Buffer: 2 * time.Second, Buffers: b}, State{})
	f.Obey(model.Orders{Version: 1, Fill: &fill, Open: []model.OpenFill{{Fill: fill}}})
	f.Step(fill.Start)
	f.MayEndUnfed(2)
	late := model.LateFill{OpenFill: model.OpenFill{Fill: fill}, Blocks: 1, End: 100, Released: 100, AtBoundary: true, Unfed: secondHalf}
	return f, b, model.Orders{Version: 2, Fill: &fill, Late: []model.LateFill{late}}
}

func TestAFillThatIsOpenedAgainForItsFeedersTakesNoFurtherBlock(t *testing.T) {
	f, b, orders := endedUnfed()
	f.Obey(orders)
	if stop, _ := f.StopOf(orders.Fill.Start, 2); b.ended || stop != 1 {
		t.Errorf("it is ended: %v, and is to stop at block %d", b.ended, stop)
	}
}

func TestADispatcherThatSleptThroughAFillsEndCannotReleaseItsDeadTimeAgain(t *testing.T) {
	f, b, orders := endedUnfed()
	before, _ := f.State()
	f.Obey(orders)
	call := wire.Call{Epoch: before.Orders.Epoch(), Fills: []wire.FillCall{{FillID: wire.FillIDOf(orders.Fill), Released: secondHalf}}}
	if f.Answer(orders.Fill.Start, &call); b.released.Overlaps(secondHalf[0]) {
		t.Errorf("%v are released", b.released)
	}
	call.Epoch = orders.Epoch()
	if f.Answer(orders.Fill.Start, &call); !b.released.Covers(secondHalf[0]) {
		t.Errorf("a dispatcher that knows of the end has released only %v", b.released)
	}
}

func TestAReadoutTellsOfNoReleaseThatItHasYetToTakeBack(t *testing.T) {
	f, b, orders := endedUnfed()
	state, _ := f.State()
	state.Orders = orders
	restarted := New(orders.Fill.Start, Config{Buffer: 2 * time.Second, Buffers: b}, state)
	call := wire.Call{Epoch: orders.Epoch(), Fills: []wire.FillCall{{FillID: wire.FillIDOf(orders.Fill), Count: 1}}}
	if told := restarted.Answer(orders.Fill.Start, &call).Fills[0].Released; told.Overlaps(secondHalf[0]) {
		t.Errorf("it tells the dispatcher that %v are released", told)
	}
}

func TestAFillCountsAsFedAgainOnlyOnceTheJournalHasForgottenItsDeadTime(t *testing.T) {
	f, b, orders := endedUnfed()
	f.Obey(orders)
	b.ended = true // the feeders have brought it to the stop again
	for _, b.rewinding = range []bool{true, false} {
		f.Step(orders.Fill.Start)
		if state, _ := f.State(); (len(state.Fills) == 0 || state.Fills[0].Refed) == b.rewinding {
			t.Errorf("while the journal has the old releases: %v, the state has %+v", b.rewinding, state.Fills)
		}
	}
}
