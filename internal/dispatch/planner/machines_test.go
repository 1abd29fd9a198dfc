package planner

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
)

// In two steps most bytes come from the machine with the first boards, so a builder whose own port is narrow waits longest for it.
func TestOnlyWaitsForWholeEventsSingleAMachineOut(t *testing.T) {
	for _, early := range []bool{false, true} {
		c := &forReadouts(6).capacity
		c.machines.all[0].start = 1
		for range blameMemory {
			c.note(time.Second, &Attempt{Slice: Slice{step: step{early: early}}}, wire.Result{Waited: 200 * time.Millisecond}, wholeEvent)
		}
		if got := c.machines.singledOut(0); got == early {
			t.Errorf("with early prescales %v, the machine is singled out: %v", early, got)
		}
	}
}

// Early prescales may already be on, for a shortage at the farm that left waits for every machine behind.
func TestAMachineWithNoFirstBoardsIsSingledOutInTwoSteps(t *testing.T) {
	c := &forReadouts(6).capacity
	c.machines.all[0].start = 1
	for i := range 2 * blameMemory {
		c.note(time.Second, &Attempt{}, wire.Result{Slowest: i % 6, Waited: 200 * time.Millisecond}, wholeEvent)
	}
	for range blameMemory / 2 {
		c.note(time.Second, &Attempt{Slice: Slice{step: step{early: true}}}, wire.Result{Slowest: 3, Waited: 200 * time.Millisecond}, wholeEvent)
	}
	if !c.machines.singledOut(3) {
		t.Error("the machine that every attempt has waited for is not singled out")
	}
}

// Under early prescales, the machine with the first boards sends a quarter of the beam. Narrow ports at the farm cause as long
// a wait for it, but they slow the rest of each fetch too. The times are from real processes.
func TestTheMachineWithTheFirstBoardsIsNamedUnderEarlyPrescalesIfTheOthersAreQuick(t *testing.T) {
	const events, firstBytes = 100, 100 * rigEventBytes / 6
	for name, test := range map[string]struct {
		fetching time.Duration
		bytes    int
		named    bool
	}{
		"its port is narrow":                               {405 * time.Millisecond, 2 * firstBytes, true},
		"the farm's ports are narrow":                      {580 * time.Millisecond, 2 * firstBytes, false},
		"they are narrow, and the others send very little": {420 * time.Millisecond, firstBytes * 21 / 20, false},
	} {
		pl := forReadouts(6)
		c := &pl.capacity
		pl.rate, pl.farmSpeed.eventsPerS = 1000, 10_000
		c.machines.boards, c.machines.all[0].boards, c.machines.all[0].start = 6, parcel.SetBelow(1), 1
		c.limits = []limit{{resource: resource{model.ReadoutResource, 0}, perS: 250}}
		for range blameMemory {
			result := wire.Result{Ending: wire.Durable, Bytes: test.bytes, Fetching: test.fetching, Waited: 400 * time.Millisecond}
			c.note(time.Second, &Attempt{Slice: Slice{Events: events, step: step{early: true}}}, result, wholeEvent)
		}
		if names, load := pl.readoutLoad(); load <= 1 || slices.Equal(names, []string{"readout-0"}) != test.named {
			t.Errorf("if %s, %v are named with a load of %v", name, names, load)
		}
	}
}

// A machine's limit is kept for as long as the prescales last, even if it has recovered and another is now their cause.
func TestTheLimitOfAMachineThatHasRecoveredDoesNotHideAnother(t *testing.T) {
	pl := forReadouts(6)
	c := &pl.capacity
	pl.rate, pl.farmSpeed.eventsPerS = 1000, 10_000
	c.limits = []limit{{resource: resource{model.ReadoutResource, 5}, perS: 250}, {resource: resource{model.ReadoutResource, 2}, perS: 300}}
	for range blameMemory {
		c.note(time.Second, &Attempt{}, wire.Result{Slowest: 2, Waited: 200 * time.Millisecond}, wholeEvent)
	}
	if names, _ := pl.readoutLoad(); len(names) != 1 || names[0] != "readout-2" {
		t.Errorf("%v are named", names)
	}
}
