package monitor

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestIncompleteEventsOfATailAreLaidOnTheReadoutThatWentOn(t *testing.T) {
	for tail, want := range map[*model.RunInfo]string{nil: "[readout-0]", {Late: true}: "[readout-1]"} {
		o := spillingSite(&causes{}, 0)
		o.Nodes[0].Boards, o.Nodes[1].FirstBoard, o.Nodes[1].Boards = 2, 2, 2
		o.Rates = model.Rates{Built: 100, Incomplete: 100, Boards: map[string]float64{"0": 100, "1": 100}}
		o.Run.Stop, o.ledger.LateRun = true, tail
		if incompleteAlarm(o); fmt.Sprint(o.raised[0].Parties) != want {
			t.Errorf("with the tail %v, the alarm is %+v", tail, o.raised[0])
		}
	}
}

func TestOutsideFeedersThatAreAwayAreNoLossUntilOneIsCounted(t *testing.T) {
	for incomplete, want := range map[float64]string{0: "Data is at risk", 100: "Data is being lost"} {
		o := spillingSite(&causes{}, 0)
		o.Run.External, o.Rates.Incomplete = true, incomplete
		o.pulses[1].last.Metrics.Gauges["unmarked_s"] = 3
		feederAlarms(o)
		if o.Alarms = o.raised; !strings.HasPrefix(view.BannerOf(*o.Status).Headline, want+" at the feeder of readout-1") {
			t.Errorf("with %v incomplete events a second, the banner is %+v", incomplete, view.BannerOf(*o.Status))
		}
	}
}

func TestCountersThatStandStillAreNamedEvenIfTheyAreTheMajority(t *testing.T) {
	o := spillingSite(&causes{}, 0)
	o.pulses[0].last.Metrics.Gauges = map[string]float64{"dispatching": 1, telemetry.Labelled("readout_out_of_step", "readout-1"): 1}
	for readout, events := range []int64{0, 500} {
		p := &o.pulses[readout]
		p.measured, p.base = true, health.Pulse{Heartbeat: &nodeapi.Heartbeat{}, At: o.Time.Add(-time.Second)}
		p.last.Metrics.Counters = map[string]int64{"events_in": events}
	}
	if heldUpAlarms(o); len(o.raised) != 1 || fmt.Sprint(o.raised[0].Parties) != "[the feeder of readout-0]" {
		t.Errorf("the alarms are %+v", o.raised)
	}
}

func TestAFillWithPartlyBuiltEventsHasOnlyAnUpperBoundOnItsShare(t *testing.T) {
	run := model.RunInfo{Fill: 1, Drained: true, Totals: model.Totals{Rejected: 1000, Incomplete: 20, Unmasked: 980, PartlyBuilt: 900}}
	run.Start, run.IDs.End = time.Unix(1, 0), 1000
	row := view.FillOf(model.RecordsOfFills([]model.RunInfo{run}, nil)[0])
	if row.Recorded != "at most 98%" || !strings.Contains(row.Basis, "900") {
		t.Errorf("the row is %+v", row)
	}
}

func TestAnEventThatIsTooLargeBringsNoAdviceToAddNodes(t *testing.T) {
	r := newRig(t)
	r.setOnFarm(model.ProcessorsBusy, 1)
	r.dispatcher().loads = []model.Load{{Resource: model.FarmResource, Load: 0.95}}
	deadTime := func() model.Alarm { return r.last.Alarms[0] }
	r.pass(5, nil)
	r.nodes["readout-1"].Counter("oversize_events").Add(1)
	r.pass(1, nil)
	for r.lose(1); r.block() < 21; {
		r.pass(1, nil)
		r.blames("[the feeder of readout-1]", "dead_time")
		r.says(deadTime().Message+deadTime().Action, "because events are too large", "Look for a noisy board")
	}
	r.pass(2, func() { // a true overload is not hidden by one such event a second
		r.nodes["readout-1"].Counter("oversize_events").Add(1)
		r.lose(200)
	})
	r.blames("[the farm nodes]", "dead_time")
}
