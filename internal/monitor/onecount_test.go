package monitor

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

func TestAnAcknowledgementDoesNotCoverALossWhileControlIsAway(t *testing.T) {
	r := newRig(t)
	r.run().Totals.Incomplete = 1195
	r.pass(20, nil)
	r.acknowledge(eventsLost)
	r.pass(2, nil)
	for _, c := range []struct {
		lost         uint64
		acknowledged bool
	}{{1196, true}, {6721, false}} {
		r.run().Totals.Incomplete = c.lost
		r.elect()
		r.pass(2, nil)
		if raised, acknowledged := r.logbook.Raised(eventsLost); !raised || acknowledged != c.acknowledged {
			t.Errorf("at %d events, raised: %v, acknowledged: %v", c.lost, raised, acknowledged)
		}
	}
}

func TestWhatALineThatIsOffMissesGrowsWhileNoBlockCloses(t *testing.T) {
	r := newRig(t)
	r.closes = false
	r.pass(5, func() {
		nodeapi.BlockLoss{Block: r.block(), LinesOff: map[string]uint64{"jets": 500}}.Report(r.dispatcher().Set, 1)
	})
	if got := r.last.Fills[0].LinesOff["jets"]; got != 2500 {
		t.Errorf("%d events are unexamined", got)
	}
}

func TestAPastRunsRowHasEveryKindOfLoss(t *testing.T) {
	jets := map[string]uint64{"jets": 56_500}
	run := model.RunInfo{Totals: model.Totals{Masked: 15_000, Unexamined: jets, UnexaminedEarly: jets}}
	log := view.PastOf(model.Past{Time: time.Now(), Runs: []model.RunInfo{run}}).Log
	newRig(t).says(log[slices.IndexFunc(log, func(e view.Entry) bool { return e.Kind == "run" })].Text, "15,000 masked", "56,500 of jets")
}
