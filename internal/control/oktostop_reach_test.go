package control

import (
	"testing"

	"valmont.example/kestrel/internal/proto/model"
)

func TestStoresMayNotStopIfAFarmNodeCouldThenReachOnlyOneRack(t *testing.T) {
	for _, c := range []struct {
		unreached []string
		ok        bool
	}{
		{[]string{"store-1"}, true},
		{[]string{"store-1", "store-4"}, false},
		{[]string{"store-0", "store-3"}, true},
		{[]string{"store-1", "store-4", "store-2", "store-5"}, true}, // the stop makes nothing worse
	} {
		q := newStopQuestion(rollOf(smallSite()), smallSite(), "store-0", "store-3")
		gauges := map[string]float64{}
		for _, name := range c.unreached {
			gauges[model.StoreUnreached+"/"+name] = 1
		}
		q.Pulses["farm-2"].Metrics.Gauges = gauges
		if q.checkStores(model.Buffer{}); (len(q.obstacles) == 0) != c.ok {
			t.Errorf("without %v, the obstacles are %v", c.unreached, q.obstacles)
		}
	}
}

func TestAControlNodeMayNotStopIfTheOthersCannotMeet(t *testing.T) {
	for stop, ok := range map[string]bool{"control-0": false, "control-1": true} {
		q := newStopQuestion(rollOf(smallSite()), smallSite(), stop)
		q.Pulses["control-1"].Metrics.Gauges = map[string]float64{model.MemberUnreached + "/control-2": 1}
		q.Pulses["control-2"].Metrics.Gauges = map[string]float64{model.MemberUnreached + "/control-1": 1}
		if q.checkControl(); (len(q.obstacles) == 0) != ok {
			t.Errorf("for %s, the obstacles are %v", stop, q.obstacles)
		}
	}
}

func TestANodeThatOnlyControlMissesMayNotStopIfTheBeamNeedsIt(t *testing.T) {
	for _, name := range []string{"farm-0", "store-1"} {
		for _, inUse := range []bool{false, true} {
			q := newStopQuestion(rollOf(smallSite()[8:9]), smallSite(), name) // only store-2 answers
			if q.checkUnheard(func(string) bool { return inUse }); (len(q.obstacles) > 0) != inUse {
				t.Errorf("if %s is in use: %v, the obstacles are %v", name, inUse, q.obstacles)
			}
		}
	}
}
