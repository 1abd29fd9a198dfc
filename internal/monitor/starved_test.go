package monitor

import (
	"testing"

	"valmont.example/kestrel/internal/proto/model"
)

func TestAFeederIsNotBlamedForMarksThatAStarvedReadoutHasYetToTake(t *testing.T) {
	o := spillingSite(&causes{}, 0)
	o.pulses[1].last.Metrics.Gauges["unmarked_s"], o.pulses[1].last.Metrics.Gauges["held_up"] = 3, 1
	o.raise(model.Alarm{Name: "readout_absent", Parties: model.Parties(model.PartyNode, "readout-1")})
	feederAlarms(o)
	o.blameFeeders()
	if feeders := o.named(model.PartyFeeder); len(feeders) > 0 {
		t.Errorf("the alarms name %v", feeders)
	}
}
