package host

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

func TestAHostWithOutdatedCablingLeavesNoReadoutOutForAMask(t *testing.T) {
	r := newSite(t, 2, 2)
	detector := model.Detector{Boards: 2 * boardsEach, Cabling: []int{boardsEach, boardsEach}}
	r.run(2 * time.Second)
	for _, host := range r.machines[2:] {
		host.Readouts = model.Detector{Cabling: []int{1, 2*boardsEach - 1}}.Cable(host.Readouts)
	}
	run, err := r.ledger.StartRun("op", userapi.StartRun{Menu: "a", Block: time.Second, External: true, Detector: detector}, nil, r.now)
	r.must(err)
	r.run(run.Start.Sub(r.now))
	r.run(time.Second)
	r.mask(true, 0) // which is all of readout 0 by the hosts' files, but not by the run's cabling
	r.run(3 * time.Second)
	if lacking := r.ids(run.Number, without(0)); len(lacking) > 0 || r.ids(run.Number, all).Len() == 0 {
		t.Errorf("of the events %v, %v were built without readout 0", r.ids(run.Number, all), lacking)
	}
}
