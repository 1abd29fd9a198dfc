package follower

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
)

func TestAReadoutThatControlTurnsAwayOffersNoFillFromItsDisk(t *testing.T) {
	fill := model.Fill{Number: 1, Period: model.Period{Start: time.Unix(1e9, 0), Block: time.Second}}
	orders := model.Orders{Version: 1, Fill: &fill, Open: []model.OpenFill{{Fill: fill}}}
	self, now := site.Node{Role: site.Readout}, fill.Start
	callFrom := func(host site.Node, epoch model.Epoch) func(*Follower) {
		return func(f *Follower) {
			f.Answer(now, &wire.Call{Claim: wire.Claim{Candidate: wire.CandidateOf(host), Standing: wire.Sound}, Epoch: epoch, Informed: true})
		}
	}
	for name, c := range map[string]struct {
		turnedAway bool
		then       func(*Follower)
		offers     bool
	}{
		"control is down":            {false, func(*Follower) {}, true},
		"it is turned away":          {true, func(*Follower) {}, false},
		"it dispatches for itself":   {true, callFrom(self, orders.Epoch()), false},
		"a dispatcher calls it":      {true, callFrom(site.Node{Role: site.Farm}, orders.Epoch()), true},
		"that one has newer orders":  {true, callFrom(site.Node{Role: site.Farm}, model.Epoch{Fill: 2, Ended: 1, Version: 2}), false},
		"control gives it its place": {true, func(f *Follower) { f.Obey(orders) }, true},
	} {
		f := New(now, Config{Self: self, Buffer: 2 * time.Second, Buffers: &restarted{}}, State{Orders: orders, Fills: []Fill{{Fill: fill}}})
		if c.turnedAway {
			f.TurnedAway(now)
		}
		c.then(f)
		for range 100 {
			now = now.Add(StepEvery)
			f.Step(now)
		}
		if _, offers := f.StopOf(now, 1); offers != c.offers {
			t.Errorf("if %s, the readout offers the fill: %v", name, offers)
		}
	}
}

func TestARepairedReadoutOffersAFinishedFillOnlyIfControlAsksForIt(t *testing.T) {
	fill := model.Fill{Number: 1, Period: model.Period{Start: time.Unix(1e9, 0), Block: time.Second}}
	saved, now := model.Orders{Version: 1, Fill: &fill, Open: []model.OpenFill{{Fill: fill}}}, fill.Start
	f := New(now, Config{Buffer: 2 * time.Second, Buffers: unreleased{}}, State{Orders: saved, Fills: []Fill{{Fill: fill}}})
	f.TurnedAway(now)
	for i, late := range [][]model.LateFill{nil, {{OpenFill: saved.Open[0], End: 50, Released: 50}}} {
		f.Obey(model.Orders{Version: uint64(2 + i), Fill: &fill, Late: late})
		for range 100 {
			now = now.Add(StepEvery)
			f.Step(now)
		}
		if _, offers := f.StopOf(now, 1); offers != (late != nil) {
			t.Errorf("with the late fills %+v, the readout offers the fill: %v", late, offers)
		}
	}
}

func TestAReadoutThatLosesItsPlaceWhileItRunsOffersItsFillNoLonger(t *testing.T) {
	fill := model.Fill{Number: 1, Period: model.Period{Start: time.Unix(1e9, 0), Block: time.Second}}
	orders := model.Orders{Version: 1, Fill: &fill, Open: []model.OpenFill{{Fill: fill}}}
	call := &wire.Call{Claim: wire.Claim{Candidate: wire.CandidateOf(site.Node{Role: site.Farm}), Standing: wire.Sound}, Epoch: orders.Epoch(), Informed: true}
	for _, stillCalled := range []bool{false, true} {
		now := fill.Start
		f := New(now, Config{Self: site.Node{Role: site.Readout}, Calls: timing.CallsFor(3, 2*time.Second), Buffer: 2 * time.Second, Buffers: &restarted{}}, State{})
		f.Obey(orders)
		for step := range 100 {
			now = now.Add(StepEvery)
			if f.Step(now); step == 0 || stillCalled {
				f.Answer(now, call)
			}
		}
		f.TurnedAway(now)
		if _, offers := f.StopOf(now, 1); offers != stillCalled || f.Ousted() == stillCalled {
			t.Errorf("the dispatcher still calls: %v; it offers the fill: %v; it is ousted: %v", stillCalled, offers, f.Ousted())
		}
	}
}

func TestAReadoutThatWasTurnedAwayOffersNoFillAfterAPowerCut(t *testing.T) {
	fill := model.Fill{Number: 1, Period: model.Period{Start: time.Unix(1e9, 0), Block: time.Second}}
	orders, now := model.Orders{Version: 1, Fill: &fill, Open: []model.OpenFill{{Fill: fill}}}, fill.Start
	config := Config{Self: site.Node{Role: site.Readout}, Buffer: 2 * time.Second, Buffers: &restarted{}}
	f := New(now, config, State{Orders: orders, Fills: []Fill{{Fill: fill}}})
	f.TurnedAway(now)
	f = New(now, config, f.state)
	for range 100 {
		now = now.Add(StepEvery)
		f.Step(now)
	}
	if _, offers := f.StopOf(now, 1); offers {
		t.Error("a former holder that boots before control takes marks")
	}
	f.Obey(orders)
	f = New(now, config, f.state)
	for range 100 {
		now = now.Add(StepEvery)
		f.Step(now)
	}
	if _, offers := f.StopOf(now, 1); !offers {
		t.Error("a readout that has got its place back does not go on with control down")
	}
}
