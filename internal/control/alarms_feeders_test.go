package control

import (
	"reflect"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestAStalledFeederIsNamedByItsReadout(t *testing.T) {
	o := &observation{Status: &api.Status{Run: &api.RunInfo{}}}
	for i, gauges := range []map[string]float64{{"unmarked_s": 0.4, "beam_rate": 700}, {"unmarked_s": 2.5}, {"unfed_boards": 12}} {
		o.Nodes = append(o.Nodes, api.NodeStatus{Name: site.Node{Role: site.Readout, Index: i}.Name(), Role: site.Readout, Alive: true, Standing: api.Present})
		o.pulses = append(o.pulses, pulse{last: heard{Heartbeat: &api.Heartbeat{Metrics: telemetry.Snapshot{Gauges: gauges}}}})
	}
	feederAlarms(o)
	if len(o.raised) != 1 || !reflect.DeepEqual(o.raised[0].Parties, api.Parties(api.PartyFeeder, "readout-1", "readout-2")) ||
		!strings.Contains(o.raised[0].Message, "700 events a second") {
		t.Errorf("%+v", o.raised)
	}
}
