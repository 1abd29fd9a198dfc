package follower

import (
	"slices"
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

func (b *lostHalf) Free(_ ids.Fill, released, _ ids.Set) { b.released.AddSet(released) }
func (b *lostHalf) Rewinding(ids.Fill) bool              { return b.rewinding }
func (b *lostHalf) Rewind(_ ids.Fill, again ids.Set) {
	b.ended, b.released = false, b.released.Minus(again)
}

func (b *lostHalf) Progress(ids.Fill, uint64, int) (wire.FillProgress, bool) {
	return wire.FillProgress{NextID: 100, Filled: 50, BeamNs: 1e9, Ended: b.ended, Boundaries: []uint64{0}, Released: b.released.Clone()}, true
}

// endedUnfed is a readout whose last program has given up on its feeders, after they had ended the fill by themselves. All IDs are released,
// and the orders that it returns list the second half as dead time.
func endedUnfed() (*Follower, *lostHalf, model.Orders) {
	fill := model.Fill{Number: 2, Period: model.Period{Start: time.Now(), Block: time.Second}}
	b := &lostHalf{ended: true, released: ids.Of(ids.Range{End: 100})}
	f := New(fill.Start, Config{Buffer: 2 * time.Second, Buffers: b}, State{})
	f.Obey(model.Orders{Version: 1, Fill: &fill, Open: []model.OpenFill{{Fill: fill}}})
	f.Step(fill.Start)
	f.edit(2, func(fill *Fill) { fill.Lacked = secondHalf })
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

func TestANewProcessAnswersForAnUnfedEndOnlyOnceItKnowsThatItStands(t *testing.T) {
	f, b, orders := endedUnfed()
	saved, _ := f.State()
	f = New(orders.Fill.Start, Config{Buffer: 2 * time.Second, Buffers: b}, saved)
	wantGrants := func(when string, want wire.Answer) {
		t.Helper()
		if state, _ := f.State(); state.Fence(2, secondHalf[0], true) != want {
			t.Errorf("%s, a grant gets the answer %v", when, state.Fence(2, secondHalf[0], true))
		}
	}
	answer := func(epoch model.Epoch) wire.FillStatus {
		call := wire.Call{Claim: wire.Claim{Standing: wire.Stranded}, Informed: true, Epoch: epoch, Fills: []wire.FillCall{{FillID: wire.FillIDOf(orders.Fill), Count: 1}}}
		defer f.Step(orders.Fill.Start)
		return f.Answer(orders.Fill.Start, &call).Fills[0]
	}
	answer(orders.Epoch())
	wantGrants("while the dispatcher has newer orders", wire.NotYet)
	answer(saved.Orders.Epoch())
	wantGrants("while the site ends the fill", wire.Sent)
	f.Obey(model.Orders{Version: 2, Fill: orders.Fill}) // control has yet to hear that the readout holds the fill
	wantGrants("after the fill's end", wire.Deposed)
	if told := answer(orders.Epoch()); told.Ended || len(told.Released) > 0 || !f.Barred(2) {
		t.Errorf("it tells the dispatcher %+v, and bars its feeders: %v", told.FillProgress, f.Barred(2))
	}
	orders.Version++
	f.Obey(orders)
	if wantGrants("once the fill is open again", wire.Sent); f.Barred(2) {
		t.Error("its feeders are still barred")
	}
}

func TestAReadoutThatWasFedAgainGivesUpOnlyOnceThereIsAReason(t *testing.T) {
	for reason, arise := range map[string]func(*lostHalf, *model.Orders){
		"a forced stop": func(_ *lostHalf, o *model.Orders) { o.Late[0].Forced = true },
		"the next fill": func(_ *lostHalf, o *model.Orders) { o.Fill = &model.Fill{Number: 3} },
		"all results":   func(b *lostHalf, _ *model.Orders) { b.released.AddSet(secondHalf) },
	} {
		f, b, orders := endedUnfed()
		orders.Late[0].Unfed = ids.Of(ids.Range{First: 40, End: 100})
		f.Obey(orders)
		b.ended, b.released = true, ids.Of(ids.Range{End: 50}) // the feeders have brought it to the stop again
		f.Step(orders.Fill.Start)
		saved, _ := f.State()
		b.ended = false
		f = New(orders.Fill.Start, Config{Buffer: 2 * time.Second, Buffers: b}, saved)
		givesUp := func() bool {
			f.Step(saved.Orders.Fill.Start)
			state, _ := f.State()
			return state.Fills[0].Abandoned
		}
		if givesUp() {
			t.Errorf("a new process gives up before %s", reason)
		}
		orders.Version++
		arise(b, &orders)
		if f.Obey(orders); !givesUp() {
			t.Errorf("it still waits after %s", reason)
		}
	}
}

func TestAGrantReleasesNothingThatTheFeedersMayBeAskedForAgain(t *testing.T) {
	f, _, orders := endedUnfed()
	all := ids.Of(ids.Range{End: 100})
	if state, _ := f.State(); len(state.FreedByGrant(2, all)) > 0 {
		t.Errorf("before the fill's end, it frees %v", state.FreedByGrant(2, all))
	}
	f.Obey(orders)
	if state, _ := f.State(); !slices.Equal(state.FreedByGrant(2, all), all.Minus(secondHalf)) {
		t.Errorf("after the fill's end, it frees %v", state.FreedByGrant(2, all))
	}
}

// paused counts the time of which its process has told it.
type paused struct {
	unreleased
	lasted time.Duration
}

func (b *paused) NotePause(_ ids.Fill, lasted time.Duration) { b.lasted += lasted }

func TestABufferHearsOfAPauseBeforeTheDispatcherHearsOfItsMemory(t *testing.T) {
	fill, b := model.Fill{Number: 2, Period: model.Period{Start: time.Now(), Block: time.Second}}, new(paused)
	f := New(fill.Start, Config{Buffer: 2 * time.Second, Buffers: b}, State{})
	f.Obey(model.Orders{Version: 1, Fill: &fill, Open: []model.OpenFill{{Fill: fill}}})
	if f.Answer(fill.Start.Add(3*time.Second), &wire.Call{}); b.lasted != 3*time.Second {
		t.Errorf("the buffer knows of a pause of %v", b.lasted)
	}
}
