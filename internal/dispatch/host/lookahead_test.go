package host

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/wire"
)

func TestTheDispatcherLooksAheadOnlyForABoardThatWasLastSeenSickWellBehindTheBeam(t *testing.T) {
	for name, c := range map[string]struct {
		behind uint64
		sick   parcel.Set
		looks  bool
	}{"sick and behind": {1500, parcel.SetOf(4), true}, "sick and recent": {100, parcel.SetOf(4), false}, "sound": {1500, "", false}} {
		r := newPolicedRig(t, 0)
		r.run(3 * time.Second)
		s := r.machines[r.dispatchers()[0]].lead.session
		s.hearFindings(r.now, "farm-0", []wire.Result{{Findings: wire.Findings{EndID: s.fill.vote.NextID - c.behind, Sick: c.sick}}})
		if r.run(50 * ms); s.dispatcher.LookAhead != c.looks {
			t.Errorf("%s: looking ahead is %v", name, s.dispatcher.LookAhead)
		}
	}
}
