package monitor

import (
	"fmt"
	"testing"
	"time"

	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/monitor/account"
	"valmont.example/kestrel/internal/monitor/logbook"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

// spillingSite has two healthy nodes of each role, in two racks, whose readouts spill.
func spillingSite(c *causes, second int) *observation {
	o := &observation{causes: c, logbook: logbook.New(time.Time{}), account: &account.Account{}, listener: health.Listener{LateAfter: time.Second}, Status: &model.Status{
		Time: time.Unix(int64(1000+second), 0), Run: &model.RunInfo{}, Rates: model.Rates{Spilled: 10},
		Metrics: telemetry.Snapshot{Gauges: map[string]float64{}},
	}}
	for _, role := range []site.Role{site.Readout, site.Farm, site.Store} {
		for i := range 2 {
			o.Nodes = append(o.Nodes, model.NodeStatus{Name: fmt.Sprint(role, "-", i), Role: role, Rack: i, Standing: model.Present, Alive: true, Ready: true})
			beat := &nodeapi.Heartbeat{Ready: true, Metrics: telemetry.Snapshot{Gauges: map[string]float64{}}}
			o.pulses = append(o.pulses, pulse{last: health.Pulse{Heartbeat: beat, At: o.Time}})
		}
	}
	return o
}

// lasting is a spilling site with a fault that has already shown for 2 s.
func lasting(c *causes, second int, fault func(*observation)) *observation {
	for before := second - 2; ; before++ {
		o := spillingSite(c, before)
		if fault(o); before == second {
			return o
		}
		symptoms(o)
	}
}

func partiesOf(o *observation, name string) string {
	symptoms(o)
	for _, a := range o.raised {
		if a.Name == name {
			return fmt.Sprint(a.Parties)
		}
	}
	return "not raised"
}

func TestASymptomIsLaidOnTheFirstFaultAlongThePath(t *testing.T) {
	const readout1, farm0, store1 = 1, 2, 5
	load := func(resource model.Resource, load float64) func(*observation) {
		return func(o *observation) { o.Loads = []model.Load{{Resource: resource, Load: load}} }
	}
	var c causes
	for _, step := range []struct {
		second int
		fault  func(*observation)
		want   string
	}{
		{-3, func(*observation) {}, "[]"},
		{0, load(model.FarmResource, 0.5), "[]"},
		{3, load(model.FarmResource, 1), "[the farm nodes]"},
		{10, load(model.StoresResource, 1), "[the store nodes]"},
		{20, func(o *observation) { o.Nodes[farm0].SilentS = 2 }, "[farm-0]"},
		{30, func(o *observation) { o.Nodes[farm0].SilentS, o.pulses[store1].last.Ready = 2, false }, "[store-1]"},
		{40, func(o *observation) { o.Nodes[readout1].SilentS, o.pulses[store1].last.Ready = 2, false }, "[readout-1]"},
		{50, load(model.FarmResource, 0.5), "[readout-1]"}, // catching up
		{75, load(model.FarmResource, 1), "[the farm nodes]"},
		{90, func(o *observation) { o.Backlog.Held, o.Buffer.Fill = true, 0.9 }, "[the hold on stage two]"},
		{100, func(o *observation) {
			o.pulses[readout1].last.Metrics.Gauges["unmarked_s"] = 1.5
			o.raise(model.Alarm{Name: "readout_awaited", Parties: model.Parties(model.PartyNode, "readout-1")})
		}, "[the feeder of readout-1]"},
	} {
		if o := lasting(&c, step.second, step.fault); partiesOf(o, "spilling") != step.want {
			t.Errorf("at %d s the spill is laid on %s, not %s", step.second, partiesOf(o, "spilling"), step.want)
		}
	}
}

func TestAFaultThatLeftNoBacklogIsNotBlamedForTheNext(t *testing.T) {
	const farm0 = 2
	var c causes
	for second := range 5 {
		o := spillingSite(&c, second)
		if second == 0 {
			o = lasting(&c, 0, func(o *observation) { o.Rates.Spilled, o.Nodes[farm0].SilentS = 0, 2 })
		}
		o.Rates.Spilled = 0
		if symptoms(o); second == 0 && len(o.holdingUpBuilding) == 0 {
			t.Fatal("the fault was never found")
		}
	}
	if got := partiesOf(spillingSite(&c, 5), "spilling"); got != "[]" {
		t.Errorf("the spill is laid on %s", got)
	}
}

func TestAShortResourceIsLaidOnItsMachineAndAFullSpillIsNoCause(t *testing.T) {
	o := lasting(&causes{}, 0, func(o *observation) {
		o.Loads = []model.Load{{Resource: model.SpillResource, Nodes: []string{"readout-0"}, Load: 1}, {Resource: model.ReadoutResource, Nodes: []string{"readout-1"}, Load: 0.97}}
	})
	if got := partiesOf(o, "spilling"); got != "[readout-1]" {
		t.Errorf("the spill is laid on %s", got)
	}
}

func TestASpillThatWasFullForAMomentShowsForSomeSeconds(t *testing.T) {
	var c causes
	for second, want := range []string{"[]", "[]", "[]", "[]", "[]", "not raised"} {
		o := spillingSite(&c, second)
		if second == 0 {
			o.Metrics.Gauges["spill_fill"] = 0.9
		}
		if got := partiesOf(o, "spill_full"); got != want {
			t.Errorf("after %d s: %s", second, got)
		}
	}
}

func TestAShortFarmIsNotLaidOnANodeThatWasLateOnce(t *testing.T) {
	const farm0 = 2
	var c causes
	for second, want := range []string{"[]", "[]", "[]", "[the farm nodes]", "[the farm nodes]"} {
		o := spillingSite(&c, second)
		if o.Loads = []model.Load{{Resource: model.FarmResource, Load: 1}}; second == 0 {
			o.Nodes[farm0].SilentS = 2
		}
		if got := partiesOf(o, "spilling"); got != want {
			t.Errorf("at %d s the spill is laid on %s", second, got)
		}
	}
}

func TestAShortFarmIsNoLongerLaidOnANodeThatHasRecovered(t *testing.T) {
	const farm0 = 2
	var c causes
	for second, want := range []string{"[]", "[]", "[farm-0]", "[farm-0]", "[farm-0]", "[the farm nodes]", "[the farm nodes]"} {
		o := spillingSite(&c, second)
		if o.Loads = []model.Load{{Resource: model.FarmResource, Load: 1}}; second <= 2 {
			o.Nodes[farm0].SilentS = 2
		}
		if got := partiesOf(o, "spilling"); got != want {
			t.Errorf("at %d s the spill is laid on %s", second, got)
		}
	}
}

func TestASlowFarmNodeStaysNamedThroughAQuickMoment(t *testing.T) {
	var c causes
	var got []string
	for second, slow := range []float64{1, 1, 1, 1, 0, 0} {
		o := spillingSite(&c, second)
		o.pulses[0].last.Metrics.Gauges = map[string]float64{"dispatching": 1, "builder_slow/farm-1": slow}
		got = append(got, partiesOf(o, "farm_slow"))
	}
	if got[4] != "[farm-1]" || got[5] != "not raised" {
		t.Errorf("second by second: %q", got)
	}
}

func TestAFarmThatIsAllRetiredIsNamed(t *testing.T) {
	o := spillingSite(&causes{}, 0)
	o.Nodes[2].Standing, o.Nodes[3].Standing = model.Retired, model.Retired
	silenceAlarms(o)
	for _, alarm := range []string{"farm_empty", "spilling"} {
		if got := partiesOf(o, alarm); got != "[the farm nodes]" {
			t.Errorf("%s names %s", alarm, got)
		}
	}
}

func TestAFarmNodeIsNamedOnceItHasBeenSlowForAWhile(t *testing.T) {
	var c causes
	for second, want := range []string{"not raised", "not raised", "[farm-1]", "[farm-1]"} {
		o := spillingSite(&c, second)
		o.pulses[0].last.Metrics.Gauges = map[string]float64{"dispatching": 1, "builder_slow/farm-1": 1, "builder_slow/farm-0": float64(second % 2)}
		for i := 2; i < 4; i++ {
			o.Nodes, o.pulses = append(o.Nodes, model.NodeStatus{Name: fmt.Sprint("farm-", i), Role: site.Farm, Standing: model.Present}), append(o.pulses, pulse{})
		}
		if got := partiesOf(o, "farm_slow"); got != want {
			t.Errorf("after %d s: %s", second, got)
		}
	}
}

func TestABoardThatSpoilsFewEventsIsStillNamedAsLosingThem(t *testing.T) {
	o := spillingSite(new(causes), 0)
	o.Nodes[1].FirstBoard, o.Nodes[1].Boards = 4, 4
	o.Rates.Built, o.Rates.Incomplete, o.Rates.Boards = 10_000, 20, map[string]float64{"7": 19, "5": 1}
	if got := partiesOf(o, "incomplete"); got != "[board 7]" {
		t.Errorf("the loss is laid on %s", got)
	}
}

func TestASpillIsBlamedOnTheReadoutThatEventsAreBuiltWithout(t *testing.T) {
	r := newRig(t)
	r.dispatcher().Gauge("readout_skipped/readout-1").Set(1) // it was awaited only between two heartbeats
	r.nodes["readout-0"].Gauge("spill_fill").Set(0.8)
	r.pass(3, nil)
	r.recorded("spill_full", "(at fault: readout-1)")

	r = newRig(t) // now it was also taken back between two heartbeats
	r.nodes["readout-0"].Gauge("spill_fill").Set(0.8)
	r.pass(3, func() {
		for _, board := range []string{"8", "9", "10", "11", "12", "13", "14", "15"} {
			r.spoil(50, board)
		}
	})
	r.recorded("spill_full", "(at fault: readout-1)")
}

func TestADispatchersOwnSlownessCountsOnceItsSuccessorFindsItSlow(t *testing.T) {
	for last, want := range map[string]string{"readout_slow/farm-1": "not raised", "builder_slow/farm-1": "[farm-1]"} {
		var c causes
		var got string
		for second, gauge := range []string{"readout_slow/farm-1", "readout_slow/farm-1", "readout_slow/farm-1", last} {
			o := spillingSite(&c, second)
			o.pulses[0].last.Metrics.Gauges = map[string]float64{"dispatching": 1, gauge: 1}
			got = partiesOf(o, "farm_slow")
		}
		if got != want {
			t.Errorf("after %s: %s", last, got)
		}
	}
}
