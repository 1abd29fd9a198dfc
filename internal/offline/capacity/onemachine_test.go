package capacity

import (
	"strings"
	"testing"

	"valmont.example/kestrel/internal/site/scenario"
)

func onOneMachine(t *testing.T, name string, rate, diskMBS float64) Plan {
	sc, err := scenario.Load("../../../bench/rate/" + name + ".yaml")
	if err != nil {
		t.Fatal(err)
	}
	sc.Rate = rate
	return plan(t, func(n *Needs) { n.Scenario, n.OneMachineCores, n.Store.DiskMBS = sc, 32, diskMBS })
}

// The wanted figures were measured, and the costs are fitted to them: journal/planning-one-machine.md has the fills.
func TestThePlanForOneMachineAgreesWithRealFills(t *testing.T) {
	few, many := onOneMachine(t, "reference", 135_000, 1500), onOneMachine(t, "fan-in-faults", 95_000, 1500)
	near(t, "the cores with 8 readouts", few.OneMachine.Cores, 22, 0.05)
	near(t, "the cores with 480 readouts", many.OneMachine.Cores, 24, 0.05)
	near(t, "the cores with 480 idle readouts", onOneMachine(t, "fan-in", 6000, 1500).OneMachine.Cores, 4.3, 0.05)
	near(t, "the ceiling with 8 readouts", few.CeilingRate, 135_000, 0.25)
	near(t, "the ceiling with 480 readouts", many.CeilingRate, 95_000, 0.25)
}

func TestAllStoresOfOneMachineShareItsDisk(t *testing.T) {
	p := onOneMachine(t, "reference", 50_000, 280)
	near(t, "the ceiling", p.CeilingRate, 50_000, 0.01) // two copies of one event in 30, packed to 84 KB
	if text := p.String(); !strings.Contains(text, "set by the disk of the one machine") || !strings.Contains(text, "the one machine needs 100% of its disk") {
		t.Error(text)
	}
}
