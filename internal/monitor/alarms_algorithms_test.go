package monitor

import (
	"fmt"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/monitor/failures"
	"valmont.example/kestrel/internal/monitor/logbook"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestAlarmsOfJudgingNameThePartyAtFault(t *testing.T) {
	node := model.Party{Kind: model.PartyNode, Name: "farm-0"}
	exhausted := telemetry.Labelled(model.AlgorithmExhausted, model.AlgorithmLabel("v", "muons"))
	for _, c := range []struct {
		rule    func(*observation)
		backlog model.Backlog
		metrics telemetry.Snapshot // a second after there were none
		name    string
		party   model.Party
	}{
		{stalledLeaseAlarm, model.Backlog{Stalled: map[string]model.Step{"farm-0": model.Judging}}, telemetry.Snapshot{}, "judging_frozen", node},
		{stalledLeaseAlarm, model.Backlog{}, telemetry.Snapshot{Counters: map[string]int64{model.FrozenChildren: 3}}, "judging_frozen", node},
		{stalledLeaseAlarm, model.Backlog{Stalled: map[string]model.Step{"farm-0": model.Writing}}, telemetry.Snapshot{}, "lease_stalled", model.Party{Kind: model.PartyRole, Name: "store"}},
		{exhaustedAlarm, model.Backlog{}, telemetry.Snapshot{Counters: map[string]int64{exhausted: 5}}, "algorithm_exhausted", model.Party{Kind: model.PartyAlgorithm, Name: "muons"}},
		{
			unrunnableAlarm, model.Backlog{RefusedMenus: []string{"old"}},
			telemetry.Snapshot{Gauges: map[string]float64{telemetry.Labelled(model.MenuRefused, "old"): 1}}, "menu_unrunnable", node,
		},
		{unrunnableAlarm, model.Backlog{}, telemetry.Snapshot{Gauges: map[string]float64{telemetry.Labelled(model.MenuUnbuildable, "old"): 1}}, "menu_unrunnable", node},
	} {
		observe := func(backlog model.Backlog, metrics telemetry.Snapshot) []model.Alarm {
			p := pulse{base: health.Pulse{Heartbeat: &nodeapi.Heartbeat{}}, last: health.Pulse{Heartbeat: &nodeapi.Heartbeat{Metrics: metrics}}, measured: true}
			p.last.At = p.base.At.Add(1e9)
			o := &observation{causes: new(causes), pulses: []pulse{p}, logbook: new(logbook.Logbook), Status: &model.Status{
				Time: p.last.At.AddDate(1, 0, 0), Backlog: backlog, Nodes: []model.NodeStatus{{Name: "farm-0", Role: site.Farm, Standing: model.Present, Alive: true}},
			}}
			c.rule(o)
			return o.raised
		}
		if got := observe(c.backlog, c.metrics); len(got) != 1 || got[0].Name != c.name || !slices.Equal(got[0].Parties, []model.Party{c.party}) {
			t.Errorf("got %+v, want %s on %v", got, c.name, c.party)
		} else if c.name == "menu_unrunnable" && (got[0].Losing || got[0].Severity != model.Critical) {
			t.Errorf("events that only wait give %+v", got)
		}
		if got := observe(model.Backlog{}, telemetry.Snapshot{}); len(got) > 0 {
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
		r.setOnFarm(model.ProcessorsBusy, 1)
		r.dispatcher().loads = []model.Load{{Resource: model.FarmResource, Load: 1}}
		r.pass(10, nil)
		at := slices.IndexFunc(r.last.Alarms, func(a model.Alarm) bool { return a.Name == "headroom_low" })
		if at < 0 || fmt.Sprint(r.last.Alarms[at].Parties) != "["+culprit+"]" {
			t.Errorf("with %+v, headroom_low should name %s, among %+v", failing, culprit, r.last.Alarms)
		}
	}
}

func TestEventsThatRunOutOfStepsInBurstsGiveOneAlarm(t *testing.T) {
	r := newRig(t)
	exhausted := r.nodes["farm-1"].Counter(telemetry.Labelled(model.AlgorithmExhausted, model.AlgorithmLabel("v", "muons")))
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
	if r.shows(takingData, view.Warning, "node_fails_alone"); fmt.Sprint(r.last.Alarms[0].Parties) != fmt.Sprint(model.Parties(model.PartyNode, "farm-1")) {
		t.Errorf("the alarm is %+v", r.last.Alarms[0])
	}
}

func TestAStalledLeaseStaysWithTheStoreThatHasJustReturned(t *testing.T) {
	r := newRig(t)
	r.nodes["store-1"].down = true
	r.pass(4, nil)
	r.ledger.Status.Backlog.Stalled, r.nodes["store-1"].down = map[string]model.Step{"farm-2": model.Writing}, false
	r.pass(3, nil)
	if got := r.last.Alarms; len(got) != 1 || !slices.Equal(got[0].Parties, nodeParties([]string{"store-1"})) {
		t.Errorf("the alarms are %+v", got)
	}
}

func TestAStalledLeaseIsBlamedOnTheFarmOnlyIfItIsShort(t *testing.T) {
	for load, want := range map[float64]string{0.5: "store", 3: "farm"} {
		r := newRig(t)
		r.setOnFarm(model.ProcessorsBusy, 1)
		r.dispatcher().loads = []model.Load{{Resource: model.FarmResource, Load: load}}
		r.ledger.Status.Backlog.Stalled = map[string]model.Step{"farm-2": model.Reading}
		r.pass(4, nil)
		at := slices.IndexFunc(r.last.Alarms, func(a model.Alarm) bool { return a.Name == "lease_stalled" })
		if at < 0 || !slices.Equal(r.last.Alarms[at].Parties, model.Parties(model.PartyRole, want)) {
			t.Errorf("at a load of %v the alarms are %+v", load, r.last.Alarms)
		}
	}
}

func TestEventsAreSaidToWaitOnlyIfNoNodeCanRunTheirMenu(t *testing.T) {
	r, refused := newRig(t), telemetry.Labelled(model.MenuRefused, "v")
	r.nodes["farm-1"].Gauge(refused).Set(1)
	r.pass(1, nil)
	r.shows(takingData, view.Warning, "menu_unrunnable")
	r.says(r.last.Alarms[0].Message, "farm-1 cannot run menu v, so other farm nodes take its events")
	r.setOnFarm(refused, 1)
	r.pass(1, nil)
	r.shows("Data is at risk at farm-0, farm-1, farm-2", view.Critical, "menu_unrunnable")
	r.says(r.last.Alarms[0].Message, "its events must wait")
}
