package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/proto/model"
)

func TestTheLastCommitSaysHowManyRacksAreInUse(t *testing.T) {
	r := newRig(t, 2)
	for _, step := range []struct {
		retired string
		racks   int
	}{{"store-2", 3}, {"store-5", 2}} {
		r.stand(step.retired, model.Retired)
		r.pass(time.Second)
		if r.flush(); LastCommit(r.stored[persist.MirrorKey]).RacksInUse != step.racks {
			t.Errorf("without %s, the record is %+v", step.retired, LastCommit(r.stored[persist.MirrorKey]))
		}
	}
}
