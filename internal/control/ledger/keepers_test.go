package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// retiresInSilence reports whether a new leader lets store 2 be switched off without hearing from it.
func (r *rig) retiresInSilence() bool {
	r.disks[2].silent = true
	r.elect()
	r.pass(2 * tracker.SilentAfter)
	r.stand("store-2", model.Retired)
	r.pass(time.Minute)
	return r.emptied(2)
}

func TestANewLeaderKnowsThatASilentStoreKeepsASegment(t *testing.T) {
	for _, stillThere := range []bool{true, false} {
		r := finishedAt(t, 200)
		leftover := segment.ID{Kind: segment.Result, Name: 1, Bytes: 1}
		r.write(leftover, span(200, 420), 2)
		r.pass(time.Minute)
		if r.wantInHistory("segment kept", leftover.String()); !stillThere {
			delete(r.disks[2].files, leftover)
		}
		r.elect()
		r.pass(time.Minute)
		if r.retiresInSilence() == stillThere {
			t.Errorf("it has the only copy of some verdicts: %v, and may be switched off: %[1]v", stillThere)
		}
	}
}

func TestASilentStoreIsNotReportedEmptyWhileABlockIsDestroyed(t *testing.T) {
	for _, destroyed := range []bool{true, false} {
		r, archive := archived(t)
		r.silence(2)
		r.park(span(0, 100), 2) // a loser, of which no leader hears
		if r.wantOn(archive, 0, 1); destroyed {
			r.disks[0].wipe()
			r.disks[1].wipe()
		}
		if r.pass(time.Minute); r.retiresInSilence() == destroyed {
			t.Errorf("the block is destroyed: %v, and the store may be switched off: %[1]v", destroyed)
		}
	}
}
