package follower

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// restarted is a buffer with an ID in each 10 ms, whose earlier process had saved its releases up to 110 and its marks up to 120.
type restarted struct {
	unreleased
	nextID uint64
}

func (*restarted) RecalledBoundaries(ids.Fill) []uint64 { return []uint64{0, 100} }
func (b *restarted) Progress(ids.Fill, uint64, int) (wire.FillProgress, bool) {
	return wire.FillProgress{NextID: b.nextID, BeamNs: int64(b.nextID) * 1e7, Released: ids.Of(ids.Range{End: 110}), Load: wire.Load{Recalled: 120}}, true
}

// afterRestart starts a readout at 1.5 s, and gives it a mask that was due at an ID. ask moves its marks on and makes a call.
func afterRestart(due uint64) (ask func(nextID uint64, about wire.FillCall) []wire.Missed) {
	fill, b := model.Fill{Number: 1, Period: model.Period{Start: time.Unix(1e9, 0), Block: time.Second}}, &restarted{}
	now := fill.Start.Add(1500 * time.Millisecond)
	saved := model.Orders{Version: 1, Fill: &fill, Open: []model.OpenFill{{Fill: fill}}}
	f := New(now, Config{Buffer: 2 * time.Second, Buffers: b}, State{Orders: saved, Fills: []Fill{{Fill: fill}}})
	f.Obey(model.Orders{Version: 2, Fill: &fill, Open: []model.OpenFill{{Fill: fill, Schedule: model.Schedule{Masks: []model.MaskChange{{FromID: due, Boards: parcel.SetOf(1)}}}}}})
	return func(nextID uint64, about wire.FillCall) []wire.Missed {
		b.nextID, about.FillID = nextID, wire.FillIDOf(&fill)
		return f.Answer(now, &wire.Call{Claim: wire.Claim{Standing: wire.Sound}, Fills: []wire.FillCall{about}}).Fills[0].Missed
	}
}

func TestALateMaskStaysOffAllThatAnEarlierProcessMayHaveTold(t *testing.T) {
	ask := afterRestart(50)
	for _, step := range [][2]uint64{{100, 120}, {130, 130}, {152, 152}, {190, 152}} {
		if got := ask(step[0], wire.FillCall{Tenure: 1}); !slices.Equal(got, []wire.Missed{{Change: 1, Until: step[1]}}) {
			t.Errorf("with its marks at %d it reports %+v, want %d", step[0], got, step[1])
		}
	}
}

// The readout cannot tell a mask that came late from one that began in time while it was cut off. To postpone it could
// lift a mask that has begun, so it reports nothing, and the decisions alone say where the mask began.
func TestAMaskThatNoSavedReleaseLacksIsNotPostponed(t *testing.T) {
	if got := afterRestart(115)(152, wire.FillCall{Tenure: 1}); len(got) > 0 {
		t.Errorf("the readout reports %+v", got)
	}
}

func TestASuccessorBeginsALateMaskWhereTheDispatcherDid(t *testing.T) {
	ask := afterRestart(50)
	ask(140, wire.FillCall{Tenure: 1})
	ask(145, wire.FillCall{Tenure: 1, Places: wire.Places{Begun: []wire.Missed{{Change: 1, Until: 135}}}})
	if got := ask(160, wire.FillCall{Tenure: 2}); !slices.Equal(got, []wire.Missed{{Change: 1, Until: 135}}) {
		t.Errorf("the successor hears %+v", got)
	}
}

func TestASuccessorHearsHowFarADispatcherHeldAPunctualMaskBack(t *testing.T) {
	ask := afterRestart(115)
	for _, nextID := range []uint64{130, 140} {
		ask(nextID, wire.FillCall{Tenure: 1, Places: wire.Places{Held: []wire.Missed{{Change: 1, Until: 120}}}})
	}
	if got := ask(160, wire.FillCall{Tenure: 2}); !slices.Equal(got, []wire.Missed{{Change: 1, Until: 140}}) {
		t.Errorf("the successor hears %+v", got)
	}
}
