package monitor

import (
	"strings"
	"testing"

	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestAStopThatWaitsForAFormerHolderNamesIt(t *testing.T) {
	o := &observation{Status: &model.Status{Run: &model.RunInfo{AwaitsFeeders: true}}}
	o.Nodes = []model.NodeStatus{{Name: "readout-1", Role: site.Readout, Alive: true, Standing: model.Present}}
	gauges := map[string]float64{"backlog_elsewhere": 1, "unmarked_s": 40}
	o.pulses = []pulse{{last: health.Pulse{Heartbeat: &nodeapi.Heartbeat{Metrics: telemetry.Snapshot{Gauges: gauges}}}}}
	if feedersAwaitedAlarm(o); len(o.raised) != 1 || !strings.HasSuffix(o.raised[0].Message, "last had the place of readout-1") {
		t.Errorf("the alarms are %+v", o.raised)
	}
}
