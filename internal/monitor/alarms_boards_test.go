package monitor

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestSickBoardsAreNamedWithTheirRateAndStrayFragmentsAreNot(t *testing.T) {
	counted := map[string]int64{telemetry.Labelled(api.BoardGarbled, "3"): 4}
	for _, board := range []string{"9", "10", "11", "200"} {
		counted[telemetry.Labelled(api.BoardSilent, board)] = 500
	}
	start := time.Unix(1e9, 0)
	beat := pulse{base: heard{&api.Heartbeat{}, start}, last: heard{&api.Heartbeat{Metrics: telemetry.Snapshot{Counters: counted}}, start.Add(time.Second)}, measured: true}
	farm := api.NodeStatus{Role: site.Farm, Alive: true}
	o := &observation{Status: &api.Status{Nodes: []api.NodeStatus{farm, farm}, Rates: api.Rates{Built: 1000}}, pulses: []pulse{beat, beat}}
	boardAlarms(o)
	if len(o.raised) != 1 || !reflect.DeepEqual(o.raised[0].Parties, api.Parties(api.PartyBoard, 9, 10, 11, 200)) ||
		!strings.Contains(o.raised[0].Message, "boards 9-11, 200: 1000 events a second") {
		t.Errorf("%+v", o.raised)
	}
}
