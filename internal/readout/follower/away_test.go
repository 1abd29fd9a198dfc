package follower_test

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/dispatch/host"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/readout/follower"
)

func ordersFor(fill ids.Fill) model.Orders {
	ordered := model.Fill{Number: fill, Period: model.Period{Block: time.Second}}
	return model.Orders{Version: uint64(fill), Fill: &ordered, Open: []model.OpenFill{{Fill: ordered}}}
}

func TestAReadoutWithOldOrdersWaitsForTheNewerOnesThatItsCallerHas(t *testing.T) {
	start, old, newer := time.Unix(1000, 0), ordersFor(1), ordersFor(2)
	f := follower.New(start, follower.Config{Buffer: 2 * time.Second}, follower.State{Orders: old, Fills: []follower.Fill{{Fill: *old.Fill}}})
	f.Answer(start, &wire.Call{Claim: wire.Claim{Standing: wire.Unstaffed}, Informed: true, Epoch: newer.Epoch()})
	if _, mayMark := f.StopOf(start, 1); mayMark {
		t.Error("it goes on with a fill that is over")
	}
}

func TestANewMachineTakesNoMarkUntilTheCallToTheOldOneHasTimedOut(t *testing.T) {
	const buffer = 2 * time.Second
	start, calls := time.Unix(1000, 0), timing.CallsFor(480, buffer)
	f := follower.New(start, follower.Config{Calls: calls, Buffer: buffer}, follower.State{})
	f.Obey(ordersFor(1))
	for waited := time.Duration(0); waited <= buffer/2; waited += follower.StepEvery {
		_, mayMark := f.StopOf(start.Add(waited), 1)
		if mayMark && waited <= host.AnswerWithin+calls.Every {
			t.Fatalf("it takes marks after %v, before the dispatcher can have told it of a stop", waited)
		}
		if !mayMark && waited == buffer/2 {
			t.Error("it still waits when half of its memory is used")
		}
	}
}
