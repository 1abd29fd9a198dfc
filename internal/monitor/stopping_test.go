package monitor

import (
	"reflect"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestAnOutsideFeederThatIsAwayIsALossOnlyOnceEventsAreLost(t *testing.T) {
	for incompletePerS, want := range map[float64]bool{0: false, 300: true} {
		o := &observation{Status: &model.Status{Run: &model.RunInfo{}}}
		o.Run.External, o.Rates.Incomplete = true, incompletePerS
		o.Nodes = []model.NodeStatus{{Name: "readout-0", Role: site.Readout, Alive: true, Standing: model.Present}}
		o.pulses = []pulse{{last: heard{Heartbeat: &nodeapi.Heartbeat{Metrics: telemetry.Snapshot{Gauges: map[string]float64{"unfed_boards": 4}}}}}}
		if feederAlarms(o); o.raised[0].Losing != want || o.raised[0].Severity != model.Critical {
			t.Errorf("with %v incomplete events a second, the alarm is %+v", incompletePerS, o.raised[0])
		}
	}
}

func TestAReadoutThatStoppedOnTimeIsNotBlamedForTheTail(t *testing.T) {
	o := &observation{Status: &model.Status{Run: &model.RunInfo{Fill: 1}}, logbook: newRig(t).logbook}
	o.ledger.LateRun = &model.RunInfo{Fill: 1, Late: true}
	o.Nodes = []model.NodeStatus{{Name: "readout-0", Role: site.Readout, Alive: true, Standing: model.Present, Boards: 2}}
	o.Rates = model.Rates{Built: 300, Incomplete: 300, Boards: map[string]float64{"0": 300, "1": 300}}
	if incompleteAlarm(o); !reflect.DeepEqual(o.raised[0].Parties, model.Parties(model.PartyRole, site.Readout)) {
		t.Errorf("the alarm is %+v", o.raised[0])
	}
}
