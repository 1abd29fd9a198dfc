package ledger

import (
	"errors"
	"maps"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/siteversion"
)

// loseDecisions has two racks decide a block whose parked events stay on the third, and recovers from that rack alone.
func loseDecisions(t *testing.T, version siteversion.Version) (_ *rig, bringBack func()) {
	r := newRig(t, 2)
	r.txn.Head.SiteVersion = version
	r.txn.SaveHead()
	r.cut(1, true)
	r.park(span(0, blockIDs), 0, 2)
	r.pass(5 * time.Second)
	r.silence(2, 5)
	r.drain(0, 1)
	r.wantStates(model.Complete)
	for _, d := range r.disks {
		d.restart()
		d.silent = d.node.Rack != 2
	}
	r.restore(nil)
	_, err := r.tryRecover(userapi.Recover{LoseData: true})
	r.must(err)
	return r, func() {
		for _, d := range r.disks {
			d.restart()
		}
	}
}

func TestDecisionsThatHaveReturnedAreMadeAgainOnlyWithConsent(t *testing.T) {
	for _, version := range []siteversion.Version{siteversion.Second, siteversion.Third} {
		for _, holdEndsFirst := range []bool{false, true} {
			r, bringBack := loseDecisions(t, version)
			if holdEndsFirst {
				r.must(r.EndRecoveryHold("op", r.clock))
			}
			bringBack()
			r.passTakingBack(20 * time.Second)
			r.wantInHistory(bulletin.AdmitAction, "count again")
			r.elect()
			r.pass(3 * time.Second) // it reads the returned mirrors again
			err := r.EndRecoveryHold("op", r.clock)
			if r.pass(time.Second); r.Lease("farm-0", r.clock) != nil {
				t.Fatalf("at site version %d, parked events are decided again although their lost decisions have returned", version)
			} else if !errors.Is(err, rpc.ErrConflict) || !strings.Contains(err.Error(), "--decide-again") {
				t.Fatalf("the end of the hold gives %v", err)
			}
			r.wantHeldByRecovery(1)
			r.wantInHistory(bulletin.LostDecisionsAction, "v1")
			r.must(r.DecideAgain("op", r.clock))
			r.elect()
			r.wantHeldByRecovery()
			r.wantComplete(1, 1)
		}
	}
}

func TestAHoldDoesNotEndWhileAReturnedMirrorIsUnread(t *testing.T) {
	r, bringBack := loseDecisions(t, siteversion.Third)
	bringBack()
	for range 5 * time.Second / TickPeriod {
		if r.passTakingBack(TickPeriod); r.EndRecoveryHold("op", r.clock) == nil {
			t.Fatalf("the hold ends, with the history %+v", r.History(0))
		}
	}
}

// The second recovery goes on from the first one's commits, which are later than all those of the returned mirrors.
func TestDecisionsThatReturnInPlaceOfEmptyDisksNeedConsentToo(t *testing.T) {
	for name, c := range map[string]struct{ lostDecisions, closes bool }{
		"a closed block": {true, true}, "an open block": {true, false}, "decisions that both histories have": {false, false},
	} {
		r := newRig(t, 2)
		r.cut(1, true)
		if c.closes {
			r.park(span(0, blockIDs), 0, 2)
		} else {
			r.park(span(0, blockIDs/2), 0, 2)
		}
		if r.pass(5 * time.Second); !c.lostDecisions {
			r.drain(0, 2)
			r.pass(time.Second)
		}
		r.silence(2, 5)
		r.drain(0, 1)
		r.HoldStageTwo("op", true, r.clock) // so that some commit is lost in any case
		r.pass(time.Second)
		var away []disk
		for _, d := range r.disks {
			away = append(away, *d)
			d.files = maps.Clone(d.files)
		}
		r.loseDisks(0, 1)
		r.pass(5 * time.Second)
		for i, d := range r.disks {
			if d.node.Rack != 2 {
				away[i].next.Boot = d.next.Boot
				*d = away[i]
				d.restart()
			}
		}
		if r.pass(time.Second); r.Stale() == "" {
			t.Fatal("the returned disks do not make the ledger stale")
		}
		_, err := r.tryRecover(userapi.Recover{LoseData: true})
		r.must(err)
		r.passTakingBack(20 * time.Second)
		if err := r.EndRecoveryHold("op", r.clock); errors.Is(err, rpc.ErrConflict) != c.lostDecisions {
			t.Errorf("with %s, the end of the hold gives %v: %+v", name, err, r.History(0))
		}
	}
}
