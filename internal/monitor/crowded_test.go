package monitor

import (
	"testing"

	"valmont.example/kestrel/internal/proto/model"
)

// On crowded cores any node can seem to be at fault for a moment.
func TestAnotherRoleIsNamedOnlyOnceItsSignsHaveLasted(t *testing.T) {
	const readout1, store1 = 1, 5
	for name, c := range map[string]struct {
		sign func(*observation)
		want string
	}{
		"a readout misses heartbeats": {func(o *observation) { o.Nodes[readout1].SilentS = 2 }, "[readout-1]"},
		"a store misses heartbeats":   {func(o *observation) { o.Nodes[store1].SilentS = 2 }, "[store-1]"},
		"the dispatcher's estimate swings": {func(o *observation) {
			o.Loads = []model.Load{{Resource: model.StoresResource, Load: 1}}
		}, "[the store nodes]"},
		"a starved dispatcher gives a readout up": {func(o *observation) {
			o.Loads, o.pulses[0].last.Metrics.Gauges = nil, map[string]float64{"dispatching": 1, "readout_skipped/readout-1": 1}
		}, "[readout-1]"},
	} {
		var remembered causes
		lasting(&remembered, 0, func(o *observation) { o.Loads = []model.Load{{Resource: model.FarmResource, Load: 1}} })
		for second, shown := range "..x..xx.....xxxxx" {
			o, want := spillingSite(&remembered, second), "[the farm nodes]"
			if o.Loads = []model.Load{{Resource: model.FarmResource, Load: 1}}; shown == 'x' {
				c.sign(o)
			}
			if second >= 14 {
				want = c.want
			}
			if got := partiesOf(o, "spilling"); got != want {
				t.Errorf("%s: at %d s the spill is laid on %s", name, second, got)
			}
		}
	}
}

func TestCrowdedProcessorsDoNotConvictTheFarmBetweenAStarvedReadoutsSigns(t *testing.T) {
	r := newRig(t)
	r.dispatcher().loads = []model.Load{{Resource: model.FarmResource, Load: 1}}
	r.setOnFarm(model.ProcessorsBusy, 1)
	for second := range 12 {
		r.nodes["readout-1"].Gauge(model.HeldUp).SetFlag(second%3 == 0)
		r.pass(1, func() { r.lose(100) })
	}
	r.blames("[]", "dead_time", "headroom_low")
}

func TestAFarmThatIsKeptFromRunningDoesNotGetTheStoresBlamedForAStalledLease(t *testing.T) {
	r := newRig(t)
	r.setOnFarm(model.HeldUp, 1)
	r.ledger.Status.Backlog.Stalled = map[string]model.Step{"farm-2": model.Reading}
	r.pass(4, nil)
	r.blames("[]", "lease_stalled")
}

// The loss is announced at once, but its first culprit needs the same proof as a later one.
func TestTheFirstCulpritIsNamedOnlyOnceItsSignsHaveLasted(t *testing.T) {
	const readout1, farm0, store1 = 1, 2, 5
	for name, c := range map[string]struct {
		sign func(*observation)
		want string
	}{
		"a readout misses heartbeats":   {func(o *observation) { o.Nodes[readout1].SilentS = 2 }, "[readout-1]"},
		"a farm node misses heartbeats": {func(o *observation) { o.Nodes[farm0].SilentS = 2 }, "[farm-0]"},
		"a store misses heartbeats":     {func(o *observation) { o.Nodes[store1].SilentS = 2 }, "[store-1]"},
		"the dispatcher's estimate swings": {func(o *observation) {
			o.Loads = []model.Load{{Resource: model.StoresResource, Load: 1}}
		}, "[the store nodes]"},
		"a starved dispatcher gives a readout up": {func(o *observation) {
			o.pulses[0].last.Metrics.Gauges = map[string]float64{"dispatching": 1, "readout_skipped/readout-1": 1}
		}, "[readout-1]"},
	} {
		var remembered causes
		for second, shown := range "x..xx...xxxx." {
			o, want := spillingSite(&remembered, second), "[]"
			if o.Buffer.Fill = 0.7; shown == 'x' {
				c.sign(o)
			}
			if second >= 10 {
				want = c.want
			}
			if got := partiesOf(o, "spilling"); got != want {
				t.Errorf("%s: at %d s the spill is laid on %s", name, second, got)
			}
			if got := o.partiesOf("buffer_high"); second < 10 && len(got) > 0 {
				t.Errorf("%s: at %d s the backlog is laid on %s", name, second, got)
			}
		}
	}
}

func TestASecondNodeOfTheBlamedRoleNeedsItsOwnProof(t *testing.T) {
	var remembered causes
	for second := range 6 {
		o := spillingSite(&remembered, second)
		if o.Nodes[1].SilentS = 2; second == 4 {
			o.Nodes[0].SilentS = 2
		}
		if got := partiesOf(o, "spilling"); second >= 2 && got != "[readout-1]" {
			t.Errorf("at %d s the spill is laid on %s", second, got)
		}
	}
}

// A limping store is found at fault for a moment now and then, which never proves it so.
func TestSignsThatProveNothingDoNotHideThatTheStoresAreShort(t *testing.T) {
	const store1 = 5
	var remembered causes
	for second, shown := range "x..x..x" {
		o := spillingSite(&remembered, second)
		if o.Loads = []model.Load{{Resource: model.StoresResource, Load: 1}}; shown == 'x' {
			o.Nodes[store1].SilentS = 2
		}
		if got := partiesOf(o, "spilling"); second >= 4 && got != "[the store nodes]" {
			t.Errorf("at %d s the spill is laid on %s", second, got)
		}
	}
}
