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

// firstMachineNamed reports whether the machine with the first boards is named, if it sends a quarter of the beam under early prescales.
func firstMachineNamed(farmLoad float64) bool {
	pl := forReadouts(6)
	pl.rate, pl.farmSpeed.eventsPerS, pl.capacity.machines.all[0].start = 1000, 1000/farmLoad, 1
	pl.capacity.limits = []limit{{resource: resource{model.ReadoutResource, 0}, perS: 250}}
	names, _ := pl.readoutLoad()
	return len(names) > 0
}

func TestAShortMachineIsNamedIfTheFarmCannotExplainItsWaits(t *testing.T) {
	if !firstMachineNamed(0.1) {
		t.Error("it is not named, although the farm has ample room")
	}
}

// The farm's limit outlives its shortage by some seconds, and the waits for this machine look the same in both cases.
func TestOpenBugTheFirstMachineIsNotNamedWhileTheFarmSeemsShort(t *testing.T) {
	openbug.Expect(t, !firstMachineNamed(4), "a narrow port of the readout with the first boards is blamed on a farm that has just recovered")
}
