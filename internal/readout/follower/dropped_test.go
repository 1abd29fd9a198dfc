package follower

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// The mask was due at ID 50, and reaches the dispatcher at 1.5 s, which is ID 150. This readout lags.
func TestPacketsAreDroppedOnlyPastWhereALateMaskMayHaveBegun(t *testing.T) {
	fill, b := model.Fill{Number: 1, Period: model.Period{Start: time.Unix(1e9, 0), Block: time.Second}}, &restarted{}
	f := New(fill.Start, Config{Buffer: 2 * time.Second, Buffers: b}, State{})
	schedule := model.Schedule{Masks: []model.MaskChange{{FromID: 50, Boards: parcel.SetOf(1)}}}
	f.Obey(model.Orders{Version: 1, Fill: &fill, Open: []model.OpenFill{{Fill: fill, Schedule: schedule}}})
	for _, step := range []struct {
		head       uint64
		knownMasks int
		may        bool
	}{{90, 0, false}, {100, 1, false}, {149, 1, false}, {160, 1, true}} {
		b.nextID = step.head
		about := wire.FillCall{FillID: wire.FillIDOf(&fill), FromBlock: 1, KnownMasks: step.knownMasks, Clock: model.ClockReading{Beam: 1500 * time.Millisecond}}
		f.Answer(fill.Start, &wire.Call{Claim: wire.Claim{Standing: wire.Sound}, Fills: []wire.FillCall{about}})
		if f.MayDrop(1, 1, step.head+5) != step.may {
			t.Errorf("the answer is wrong at %+v", step)
		}
	}
}

func TestARestartUnderAJumpedCounterPostponesNoUnmask(t *testing.T) {
	fill, b := model.Fill{Number: 1, Period: model.Period{Start: time.Unix(1e9, 0), Block: time.Second}}, &restarted{}
	orders := func(masks ...model.MaskChange) model.Orders {
		return model.Orders{Version: uint64(len(masks)), Fill: &fill, Open: []model.OpenFill{{Fill: fill, Schedule: model.Schedule{Masks: masks}}}}
	}
	now, mask := fill.Start.Add(1500*time.Millisecond), model.MaskChange{Boards: parcel.SetOf(1)}
	f := New(now, Config{Buffer: 2 * time.Second, Buffers: b}, State{Orders: orders(mask), Fills: []Fill{{Fill: fill}}})
	f.Self.Boards = 2
	f.Obey(orders(mask, model.MaskChange{FromID: 190}))
	var dropped wire.Missed
	for _, b.nextID = range []uint64{1e6, 200} { // it has then taken the fill afresh
		dropped = f.Answer(now, &wire.Call{Claim: wire.Claim{Standing: wire.Sound}, Fills: []wire.FillCall{{FillID: wire.FillIDOf(&fill)}}}).Fills[0].Dropped
	}
	if dropped.Until > 0 {
		t.Errorf("with its counter at 200, the readout reports %+v", dropped)
	}
}

// A dispatcher that has just begun asks from block 0. Its predecessor lacked the mask, and had got to 2.5 s. This readout lags.
func TestANewDispatcherDoesNotHastenTheDrops(t *testing.T) {
	for clock, firstDropped := range map[time.Duration]uint64{2500 * time.Millisecond: 260, 0: 300} {
		fill, b := model.Fill{Number: 1, Period: model.Period{Start: time.Unix(1e9, 0), Block: time.Second}}, &restarted{}
		f := New(fill.Start, Config{Buffer: 2 * time.Second, Buffers: b}, State{})
		schedule := model.Schedule{Masks: []model.MaskChange{{FromID: 50, Boards: parcel.SetOf(1)}}}
		f.Obey(model.Orders{Version: 1, Fill: &fill, Open: []model.OpenFill{{Fill: fill, Schedule: schedule}}})
		for b.nextID = 210; b.nextID <= 300; b.nextID += 10 {
			about := wire.FillCall{FillID: wire.FillIDOf(&fill), KnownMasks: 1, Clock: model.ClockReading{Beam: clock}}
			f.Answer(fill.Start, &wire.Call{Claim: wire.Claim{Standing: wire.Sound}, Fills: []wire.FillCall{about}})
			if may := f.MayDrop(1, 1, b.nextID+5); may != (b.nextID >= firstDropped) {
				t.Errorf("with the dispatcher's clock at %v, the feed may drop at ID %d: %v", clock, b.nextID, may)
			}
		}
	}
}
