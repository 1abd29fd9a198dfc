package monitor

import (
	"fmt"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/monitor/failures"
	"valmont.example/kestrel/internal/monitor/logbook"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestAlarmsOfJudgingNameThePartyAtFault(t *testing.T) {
	node := api.Party{Kind: api.PartyNode, Name: "farm-0"}
	exhausted := telemetry.Labelled(api.AlgorithmExhausted, api.AlgorithmLabel("v", "muons"))
	for _, c := range []struct {
		rule    func(*observation)
		backlog api.Backlog
		metrics telemetry.Snapshot // a second after there were none
		name    string
		party   api.Party
	}{
		{stalledLeaseAlarm, api.Backlog{Stalled: map[string]api.Step{"farm-0": api.Judging}}, telemetry.Snapshot{}, "judging_frozen", node},
		{stalledLeaseAlarm, api.Backlog{}, telemetry.Snapshot{Counters: map[string]int64{api.FrozenChildren: 3}}, "judging_frozen", node},
		{stalledLeaseAlarm, api.Backlog{Stalled: map[string]api.Step{"farm-0": api.Writing}}, telemetry.Snapshot{}, "lease_stalled", api.Party{Kind: api.PartyRole, Name: "store"}},
		{exhaustedAlarm, api.Backlog{}, telemetry.Snapshot{Counters: map[string]int64{exhausted: 5}}, "algorithm_exhausted", api.Party{Kind: api.PartyAlgorithm, Name: "muons"}},
		{
			unrunnableAlarm, api.Backlog{RefusedMenus: []string{"old"}},
			telemetry.Snapshot{Gauges: map[string]float64{telemetry.Labelled(api.MenuRefused, "old"): 1}}, "menu_unrunnable", node,
		},
		{unrunnableAlarm, api.Backlog{}, telemetry.Snapshot{Gauges: map[string]float64{telemetry.Labelled(api.MenuUnbuildable, "old"): 1}}, "menu_unrunnable", node},
	} {
		observe := func(backlog api.Backlog, metrics telemetry.Snapshot) []api.Alarm {
			p := pulse{base: heard{Heartbeat: &api.Heartbeat{}}, last: heard{Heartbeat: &api.Heartbeat{Metrics: metrics}}, measured: true}
			p.last.at = p.base.at.Add(1e9)
			o := &observation{pulses: []pulse{p}, logbook: new(logbook.Logbook), Status: &api.Status{
				Backlog: backlog, Nodes: []api.NodeStatus{{Name: "farm-0", Role: site.Farm, Standing: api.Present, Alive: true}},
			}}
			c.rule(o)
			return o.raised
		}
		if got := observe(c.backlog, c.metrics); len(got) != 1 || got[0].Name != c.name || !slices.Equal(got[0].Parties, []api.Party{c.party}) {
			t.Errorf("got %+v, want %s on %v", got, c.name, c.party)
		} else if c.name == "menu_unrunnable" && (got[0].Losing || got[0].Severity != api.Critical) {
			t.Errorf("events that only wait give %+v", got)
		}
		if got := observe(api.Backlog{}, telemetry.Snapshot{}); len(got) > 0 {
			t.Errorf("a healthy farm has %+v", got)
		}
	}
}

func TestAFarmThatIsShortIsBlamedOnAnAlgorithmThatKillsItsProcesses(t *testing.T) {
	for failing, culprit := range map[failures.Failing]string{
		{Algorithm: "trap"}:                    "algorithm trap",
		{Algorithm: "trap", Panics: true}:      "the farm nodes",
		{Algorithm: "trap", Unconfirmed: true}: "the farm nodes",
	} {
		r := newRig(t)
		r.ledger.Failing = []Failing{{Failing: failing}}
		r.dispatcher().loads = []api.Load{{Resource: api.FarmResource, Load: 1}}
		r.pass(10, nil)
		at := slices.IndexFunc(r.last.Alarms, func(a api.Alarm) bool { return a.Name == "headroom_low" })
		if at < 0 || fmt.Sprint(r.last.Alarms[at].Parties) != "["+culprit+"]" {
			t.Errorf("with %+v, headroom_low should name %s, among %+v", failing, culprit, r.last.Alarms)
		}
	}
}

func TestEventsThatRunOutOfStepsInBurstsGiveOneAlarm(t *testing.T) {
	r := newRig(t)
	exhausted := r.nodes["farm-1"].Counter(telemetry.Labelled(api.AlgorithmExhausted, api.AlgorithmLabel("v", "muons")))
	trickle := func(alarms ...string) {
		for range 5 {
			exhausted.Add(1)
			r.pass(2, nil)
			r.shows(takingData, view.Warning, alarms...)
		}
	}
	r.pass(4, func() { exhausted.Add(5) })
	trickle("algorithm_exhausted")
	r.pass(20, nil)
	r.shows(takingData, view.Good)
	r.ledger.Failing = []Failing{{Failing: failures.Failing{Algorithm: "muons", Unconfirmed: true}}}
	trickle("algorithm_slow", "algorithm_exhausted")
}

func TestANodeOnWhichAloneAnAlgorithmFailsIsNamed(t *testing.T) {
	r := newRig(t)
	r.ledger.Failing = []Failing{{Failing: failures.Failing{Algorithm: "muons", Unconfirmed: true, Node: "farm-1"}}}
	r.pass(4, nil)
	if r.shows(takingData, view.Warning, "node_fails_alone"); fmt.Sprint(r.last.Alarms[0].Parties) != fmt.Sprint(api.Parties(api.PartyNode, "farm-1")) {
		t.Errorf("the alarm is %+v", r.last.Alarms[0])
	}
}
