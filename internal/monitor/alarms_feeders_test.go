package monitor

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestAStalledFeederIsNamedByItsReadout(t *testing.T) {
	o := &observation{Status: &model.Status{Run: &model.RunInfo{}}}
	for i, gauges := range []map[string]float64{{"unmarked_s": 0.4, "beam_rate": 700}, {"unmarked_s": 2.5}, {"unfed_boards": 12}} {
		o.Nodes = append(o.Nodes, model.NodeStatus{Name: site.Node{Role: site.Readout, Index: i}.Name(), Role: site.Readout, Alive: true, Standing: model.Present})
		o.pulses = append(o.pulses, pulse{last: health.Pulse{Heartbeat: &nodeapi.Heartbeat{Metrics: telemetry.Snapshot{Gauges: gauges}}}})
	}
	feederAlarms(o)
	if len(o.raised) != 1 || !reflect.DeepEqual(o.raised[0].Parties, model.Parties(model.PartyFeeder, "readout-1", "readout-2")) ||
		!strings.Contains(o.raised[0].Message, "700 events a second") {
		t.Errorf("%+v", o.raised)
	}
}

func TestWhatIsWrongWithAFeederIsNamed(t *testing.T) {
	now := time.Now()
	counted := telemetry.Snapshot{Counters: map[string]int64{"oversize_events": 1, "feeder_mistakes": 1}}
	o := &observation{Status: &model.Status{}}
	o.Nodes = []model.NodeStatus{{Name: "readout-0", Role: site.Readout, Alive: true, Standing: model.Present, Obstacle: &model.Obstacle{Cause: "no card", Lasting: true}}}
	o.pulses = []pulse{{measured: true, base: health.Pulse{Heartbeat: &nodeapi.Heartbeat{}, At: now}, last: health.Pulse{Heartbeat: &nodeapi.Heartbeat{Metrics: counted}, At: now.Add(time.Second)}}}
	feedingAlarms(o)
	for i, want := range []string{"8 MiB", "readout-0 cannot take a run: no card", "come to readout-0"} {
		if len(o.raised) != 3 || !strings.Contains(o.raised[i].Message, want) {
			t.Fatalf("%+v lacks %q", o.raised, want)
		}
	}
}

func TestAStalledFeederSaysHowToEndAStopThatWaitsForIt(t *testing.T) {
	for _, stopping := range []bool{false, true} {
		o := &observation{Status: &model.Status{Run: &model.RunInfo{}}}
		o.Run.Stop = stopping
		o.Nodes = []model.NodeStatus{{Name: "readout-0", Role: site.Readout, Alive: true, Standing: model.Present}}
		o.pulses = []pulse{{last: health.Pulse{Heartbeat: &nodeapi.Heartbeat{Metrics: telemetry.Snapshot{Gauges: map[string]float64{"unmarked_s": 9}}}}}}
		feederAlarms(o)
		if len(o.raised) != 1 {
			t.Fatalf("%+v", o.raised)
		}
		alarm := o.raised[0]
		if strings.Contains(alarm.Message, "events from before the stop") != stopping || strings.Contains(alarm.Action, "run stop --force") != stopping {
			t.Errorf("stopping is %v, and the alarm says: %s. %s", stopping, alarm.Message, alarm.Action)
		}
	}
}

func TestAFeederWhoseBoardsAreAllMaskedRaisesNoAlarm(t *testing.T) {
	for masked, want := range map[parcel.Set]int{parcel.SetOf(4): 1, parcel.SetOf(4, 5): 0} {
		o := &observation{Status: &model.Status{Run: &model.RunInfo{}, Masked: masked}}
		o.Nodes = []model.NodeStatus{{Name: "readout-0", Role: site.Readout, Alive: true, Standing: model.Present, FirstBoard: 4, Boards: 2}}
		o.pulses = []pulse{{last: health.Pulse{Heartbeat: &nodeapi.Heartbeat{Metrics: telemetry.Snapshot{Gauges: map[string]float64{"unmarked_s": 9}}}}}}
		if feederAlarms(o); len(o.raised) != want {
			t.Errorf("with the boards %s masked: %+v", masked.Ranges(), o.raised)
		}
	}
}
