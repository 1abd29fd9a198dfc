package follower

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/buffer/eventindex"
	"valmont.example/kestrel/internal/site"
)

// unreleased is a buffer with a hundred events that have no result.
type unreleased struct{}

func (unreleased) Free(ids.Fill, ids.Set, ids.Set)        {}
func (unreleased) RecalledBoundaries(ids.Fill) []uint64   { return nil }
func (unreleased) Reopen(ids.Fill)                        {}
func (unreleased) NotePause(ids.Fill, time.Duration)      {}
func (unreleased) Rewind(ids.Fill, ids.Set)               {}
func (unreleased) Rewinding(ids.Fill) bool                { return false }
func (unreleased) KeepTold(ids.Fill, eventindex.Told)     {}
func (unreleased) RecalledTold(ids.Fill) *eventindex.Told { return nil }
func (unreleased) HoldSpill(ids.Fill)                     {}
func (unreleased) Progress(ids.Fill, uint64, int) (wire.FillProgress, bool) {
	return wire.FillProgress{NextID: 100, Filled: 100, Boundaries: []uint64{0}}, true
}

func TestAFillThatARecoveryHasLostIsLetGo(t *testing.T) {
	fill := model.Fill{Number: 2, Period: model.Period{Start: time.Now(), Block: time.Second}}
	f := New(fill.Start, Config{Buffer: 2 * time.Second, Buffers: unreleased{}}, State{})
	f.Obey(model.Orders{Version: 1, Fill: &fill, Open: []model.OpenFill{{Fill: fill}}})
	for i, lost := range [][]ids.Fill{nil, {2}} {
		f.Obey(model.Orders{Version: uint64(2 + i), Fill: &fill, Lost: lost})
		if state, _ := f.State(); len(state.Fills)+len(lost) != 1 {
			t.Errorf("with the fills %v lost, it holds %+v", lost, state.Fills)
		}
	}
}

// pastTheEnd is a buffer whose second boundary is at ID 100.
type pastTheEnd struct{ unreleased }

func (pastTheEnd) Progress(ids.Fill, uint64, int) (wire.FillProgress, bool) {
	return wire.FillProgress{NextID: 100, Filled: 100, BeamNs: int64(time.Second), Ended: true, Boundaries: []uint64{0, 100}}, true
}

func TestACounterThatJumpedInTheLastBlockLeavesNothingToBuild(t *testing.T) {
	for _, atBoundary := range []bool{false, true} {
		fill := model.Fill{Number: 2, Period: model.Period{Start: time.Now(), Block: time.Second}}
		f := New(fill.Start, Config{Buffer: 2 * time.Second, Buffers: pastTheEnd{}}, State{})
		f.Obey(model.Orders{Version: 1, Fill: &fill, Open: []model.OpenFill{{Fill: fill}}})
		f.Obey(model.Orders{Version: 2, Fill: &fill, Late: []model.LateFill{{OpenFill: model.OpenFill{Fill: fill}, Blocks: 1, End: 10, Released: 10, AtBoundary: atBoundary}}})
		if state, _ := f.State(); (len(state.Fills) == 0) != atBoundary {
			t.Errorf("the fill ended at a boundary: %v; the readout holds %+v", atBoundary, state.Fills)
		} else if end, finished := state.Finished(2); finished != atBoundary || finished && end != 100 {
			t.Errorf("the fill ended at a boundary: %v; it is finished: %v, at %d", atBoundary, finished, end)
		}
	}
}

func TestAReadoutWhoseEndWasOutvotedLeavesNothingToBuild(t *testing.T) {
	for outvoted := range 2 {
		fill := model.Fill{Number: 2, Period: model.Period{Start: time.Now(), Block: time.Second}}
		f := New(fill.Start, Config{Buffer: 2 * time.Second, Buffers: pastTheEnd{}}, State{})
		f.Obey(model.Orders{Version: 1, Fill: &fill, Open: []model.OpenFill{{Fill: fill}}})
		f.Obey(model.Orders{Version: 2, Fill: &fill, Late: []model.LateFill{{OpenFill: model.OpenFill{Fill: fill}, Blocks: 1, End: 10, Released: 10, Outvoted: []int{outvoted}}}})
		if state, _ := f.State(); len(state.Fills) != outvoted {
			t.Errorf("readout %d was outvoted, and readout 0 holds %+v", outvoted, state.Fills)
		}
	}
}

// awayAtTheEnd is a buffer whose feeder was away from ID 90 on, so that it could only guess its second boundary.
type awayAtTheEnd struct {
	unreleased
	resumes uint64
}

func (b awayAtTheEnd) Progress(ids.Fill, uint64, int) (wire.FillProgress, bool) {
	return wire.FillProgress{
		NextID: b.resumes + 80, Filled: b.resumes + 80, BeamNs: 2e9, Ended: true,
		Boundaries: []uint64{0, b.resumes, b.resumes + 80}, Holes: ids.Of(ids.Range{First: 90, End: b.resumes}),
	}, true
}

func TestAGuessedLastBoundaryIsNotTakenForAJump(t *testing.T) {
	for resumes, held := range map[uint64]int{120: 1, 1000: 0} {
		for _, masked := range []parcel.Set{"", parcel.SetOf(0)} {
			fill := model.Fill{Number: 2, Period: model.Period{Start: time.Now(), Block: time.Second}}
			open := model.OpenFill{Fill: fill, Schedule: model.Schedule{Masks: []model.MaskChange{{Boards: masked}}}}
			f := New(fill.Start, Config{Self: site.Node{Boards: 1}, Buffer: 2 * time.Second, Buffers: awayAtTheEnd{resumes: resumes}}, State{})
			f.Obey(model.Orders{Version: 1, Fill: &fill, Open: []model.OpenFill{open}})
			f.Obey(model.Orders{Version: 2, Fill: &fill, Late: []model.LateFill{{OpenFill: open, Blocks: 1, End: 100, EndNs: 1e9, Released: 100, AtBoundary: true}}})
			if state, _ := f.State(); len(state.Fills) != held {
				t.Errorf("with %v masked and a feeder that is back at ID %d, the readout holds %+v", masked, resumes, state.Fills)
			}
		}
	}
}

// unspilled is a buffer whose events have long waited in memory.
type unspilled struct {
	unreleased
	givenUp ids.Set
}

func (b *unspilled) Free(_ ids.Fill, _, givenUp ids.Set) { b.givenUp.AddSet(givenUp) }
func (*unspilled) Progress(ids.Fill, uint64, int) (wire.FillProgress, bool) {
	return wire.FillProgress{NextID: 100, Filled: 100, Boundaries: []uint64{0}, Load: wire.Load{Oldest: 10, Age: time.Minute, SpillFill: 1}}, true
}

func TestWithNoSpillWhatAFeederHasBroughtHoldsUpTheNextFillsStart(t *testing.T) {
	fill, b := model.Fill{Number: 2, Period: model.Period{Start: time.Now(), Block: time.Second}}, &unspilled{}
	next := model.Fill{Number: 3, Period: model.Period{Start: fill.Start.Add(time.Hour), Block: time.Second}}
	late := []model.LateFill{{OpenFill: model.OpenFill{Fill: fill}, Blocks: 1, End: 10, Released: 10, CutShort: true}}
	f := New(fill.Start, Config{Buffer: 2 * time.Second, Buffers: b}, State{})
	f.Obey(model.Orders{Version: 1, Fill: &fill, Open: []model.OpenFill{{Fill: fill}}})
	if f.Obey(model.Orders{Version: 2, Fill: &fill, Late: late}); len(b.givenUp) > 0 {
		t.Fatalf("%v are given up while no fill is open", b.givenUp)
	}
	if f.Unbuilt() != 2 {
		t.Error("the next fill may start")
	}
	f.Obey(model.Orders{Version: 3, Fill: &next, Open: []model.OpenFill{{Fill: next}}, Late: late})
	if f.Unbuilt() != 0 || len(b.givenUp) == 0 {
		t.Errorf("once a fill has started all the same, it gets no room: %v are given up", b.givenUp)
	}
}

func TestAFillIsFinishedOnlyOnceItHasEndedAndIsNoLongerHeld(t *testing.T) {
	s := State{Orders: model.Orders{Fill: &model.Fill{Number: 3}, Open: []model.OpenFill{{Fill: model.Fill{Number: 3}}}}, Fills: []Fill{{Fill: model.Fill{Number: 2}}}}
	for fill, want := range []bool{false, true, false, false, false} {
		if _, finished := s.Finished(ids.Fill(fill)); finished != want {
			t.Errorf("fill %d is finished: %t", fill, !want)
		}
	}
}
