package follower

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// A readout has told of its marks up to ID 350, in block 3. It then gets a mask and a menu, and restarts twice.
func TestAReadoutKnowsAfterARestartWhereALateChangeBegan(t *testing.T) {
	places := func(id, block uint64) []wire.Missed {
		return []wire.Missed{{Change: 1, Until: id}, {Menu: true, Change: 1, Until: block}}
	}
	for name, c := range map[string]struct {
		dueID, dueBlock uint64
		begun, want     []wire.Missed
	}{
		"they come in time":            {350, 4, nil, nil},
		"they come late":               {150, 2, nil, places(350, 4)},
		"the dispatcher has said more": {150, 2, places(220, 3), places(220, 3)},
	} {
		fill, b := model.Fill{Number: 1, Period: model.Period{Start: time.Unix(1e9, 0), Block: time.Second}}, &restarted{nextID: 350}
		now, config := fill.Start.Add(4*time.Second), Config{Buffer: 2 * time.Second, Buffers: b}
		f := New(now, config, State{})
		ask := func(tenure uint64, begun []wire.Missed) []wire.Missed {
			about := wire.FillCall{FillID: wire.FillIDOf(&fill), Tenure: tenure, Places: wire.Places{Begun: begun}}
			return f.Answer(now, &wire.Call{Claim: wire.Claim{Standing: wire.Sound}, Fills: []wire.FillCall{about}}).Fills[0].Missed
		}
		f.Obey(model.Orders{Version: 1, Fill: &fill, Open: []model.OpenFill{{Fill: fill}}})
		ask(1, nil)
		changes := model.Schedule{
			Masks: []model.MaskChange{{FromID: c.dueID, Boards: parcel.SetOf(1)}},
			Menus: []model.MenuChange{{Number: 1, FromBlock: c.dueBlock, Menu: "b"}},
		}
		f.Obey(model.Orders{Version: 2, Fill: &fill, Open: []model.OpenFill{{Fill: fill, Schedule: changes}}})
		if c.begun != nil {
			ask(1, c.begun)
		}
		for tenure := uint64(2); tenure <= 3; tenure++ {
			saved, _ := f.State()
			if f = New(now, config, saved); !slices.Equal(ask(tenure, nil), c.want) {
				t.Errorf("%s: dispatcher %d hears %+v", name, tenure, ask(tenure, nil))
			}
			if _, edits := f.State(); edits > 0 {
				t.Errorf("%s: the state is written again with no news", name)
			}
		}
	}
}

// The earlier process had saved its marks up to ID 120, and can have told of none from the restart on.
func TestAMaskThatWasHeldBackStaysOffAllThatAnEarlierProcessMayHaveTold(t *testing.T) {
	fill, b := model.Fill{Number: 1, Period: model.Period{Start: time.Unix(1e9, 0), Block: time.Second}}, &restarted{nextID: 152}
	now, masks := fill.Start.Add(1500*time.Millisecond), []model.MaskChange{{FromID: 112, Boards: parcel.SetOf(1)}}
	orders := model.Orders{Version: 1, Fill: &fill, Open: []model.OpenFill{{Fill: fill, Schedule: model.Schedule{Masks: masks}}}}
	held := wire.Places{Held: []wire.Missed{{Change: 1, Until: 115}}}
	f := New(now, Config{Buffer: 2 * time.Second, Buffers: b}, State{Orders: orders, Fills: []Fill{{Fill: fill, Places: held}}})
	got := f.Answer(now, &wire.Call{Claim: wire.Claim{Standing: wire.Sound}, Fills: []wire.FillCall{{FillID: wire.FillIDOf(&fill), Tenure: 1}}}).Fills[0]
	if !slices.Equal(got.Missed, []wire.Missed{{Change: 1, Until: 152}}) || !slices.Equal(got.Held, held.Held) {
		t.Errorf("the successor hears %+v and %+v", got.Missed, got.Places)
	}
}

func TestAReadoutRepeatsTheFurthestWordOnALateChange(t *testing.T) {
	begun := func(id uint64) wire.Places { return wire.Places{Begun: []wire.Missed{{Change: 1, Until: id}}} }
	held := func(id uint64) wire.Places { return wire.Places{Held: []wire.Missed{{Change: 1, Until: id}}} }
	for _, c := range []struct{ first, second, want wire.Places }{
		{begun(150), begun(120), begun(150)},
		{begun(120), begun(150), begun(150)},
		{held(150), begun(120), begun(150)},
		{held(150), begun(150), begun(150)},
		{begun(150), held(150), begun(150)},
		{begun(120), held(150), held(150)},
	} {
		fill := model.Fill{Number: 1, Period: model.Period{Start: time.Unix(1e9, 0), Block: time.Second}}
		now := fill.Start.Add(time.Second)
		f := New(now, Config{Buffer: 2 * time.Second, Buffers: &restarted{nextID: 350}}, State{})
		f.Obey(model.Orders{Version: 1, Fill: &fill, Open: []model.OpenFill{{Fill: fill}}})
		tell := func(tenure uint64, word wire.Places) wire.Places {
			about := wire.FillCall{FillID: wire.FillIDOf(&fill), Tenure: tenure, Places: word}
			return f.Answer(now, &wire.Call{Claim: wire.Claim{Standing: wire.Sound}, Fills: []wire.FillCall{about}}).Fills[0].Places
		}
		tell(2, c.first)
		if got := tell(1, c.second); !slices.Equal(got.Begun, c.want.Begun) || !slices.Equal(got.Held, c.want.Held) {
			t.Errorf("after %+v and then %+v, it repeats %+v", c.first, c.second, got)
		}
	}
}
