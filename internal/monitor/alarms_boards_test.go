package monitor

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestSickBoardsAreNamedWithTheirRateAndStrayFragmentsAreNot(t *testing.T) {
	counted := map[string]int64{telemetry.Labelled(model.BoardGarbled, "3"): 4}
	for _, board := range []string{"9", "10", "11", "200"} {
		counted[telemetry.Labelled(model.BoardSilent, board)] = 500
	}
	start := time.Unix(1e9, 0)
	beat := pulse{base: health.Pulse{Heartbeat: &nodeapi.Heartbeat{}, At: start}, last: health.Pulse{Heartbeat: &nodeapi.Heartbeat{Metrics: telemetry.Snapshot{Counters: counted}}, At: start.Add(time.Second)}, measured: true}
	farm := model.NodeStatus{Role: site.Farm, Alive: true}
	o := &observation{Status: &model.Status{Nodes: []model.NodeStatus{farm, farm}, Rates: model.Rates{Built: 1000}}, pulses: []pulse{beat, beat}}
	boardAlarms(o)
	if len(o.raised) != 1 || !reflect.DeepEqual(o.raised[0].Parties, model.Parties(model.PartyBoard, 9, 10, 11, 200)) ||
		!strings.Contains(o.raised[0].Message, "boards 9-11, 200: 1000 events a second") {
		t.Errorf("%+v", o.raised)
	}
}
