package planner

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/harness/openbug"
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

// Under early prescales, the machine with the first boards sends a quarter of the beam. Narrow ports at the farm cause the same waits.
func TestOpenBugTheMachineWithTheFirstBoardsIsNotNamedUnderEarlyPrescales(t *testing.T) {
	pl := forReadouts(6)
	c := &pl.capacity
	pl.rate, pl.farmSpeed.eventsPerS, c.machines.all[0].start = 1000, 10_000, 1
	c.limits = []limit{{resource: resource{model.ReadoutResource, 0}, perS: 250}}
	for range blameMemory {
		c.note(time.Second, &Attempt{Slice: Slice{step: step{early: true}}}, wire.Result{Waited: 200 * time.Millisecond}, wholeEvent)
	}
	names, load := pl.readoutLoad()
	if load <= 1 {
		t.Fatalf("the readouts' load is %v", load)
	}
	openbug.Expect(t, len(names) == 0, "a readout with the first boards is not named if its port narrows under early prescales")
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
