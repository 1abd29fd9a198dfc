package ledger

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
)

var (
	thisProgram = siteversion.Spoken()
	nextProgram = siteversion.Range{Oldest: thisProgram.Newest, Newest: thisProgram.Newest + 1}
)

// halfUpgraded returns a site that this program began, and whose leader now runs the next.
func halfUpgraded(t *testing.T) *rig {
	r := newRig(t, 2)
	r.config.Speaks = nextProgram
	r.elect()
	r.pass(tracker.SilentAfter)
	return r
}

// allRun has every node but some send a heartbeat from a program.
func (r *rig) allRun(speaks siteversion.Range, except ...string) {
	for _, n := range r.config.Nodes {
		if !slices.Contains(except, n.Name()) {
			r.must(r.HearProgram(&nodeapi.Heartbeat{Node: n, Speaks: speaks}, r.clock))
		}
	}
}

func (r *rig) finishUpgrade(without ...string) error {
	_, err := r.FinishUpgrade("op", userapi.FinishUpgrade{To: nextProgram.Newest, Without: without}, r.clock)
	return err
}

func (r *rig) wantUnfinished(err error, named string) {
	r.Helper()
	if err == nil || !strings.Contains(err.Error(), named) || r.SiteVersion() != thisProgram.Newest {
		r.Fatalf("the site is at version %d after %v, want a refusal that names %s", r.SiteVersion(), err, named)
	}
}

func TestANewerLeaderLeavesTheWayBackOpenUntilTheFinish(t *testing.T) {
	r := halfUpgraded(t)
	old := r.config
	old.Speaks = thisProgram
	_, err := Open(old, r.backup(), r.clock)
	r.must(err)

	r.allRun(nextProgram)
	r.must(r.finishUpgrade())
	if r.flush(); r.Notice().Version == nextProgram.Newest {
		t.Error("nodes are told of a version that is on no store yet")
	}
	if r.pass(time.Second); r.Notice().Version != nextProgram.Newest {
		t.Errorf("nodes are told %+v", r.Notice())
	}
	if _, err := Open(old, r.backup(), r.clock); !errors.As(err, new(siteversion.MismatchError)) {
		t.Errorf("the old program opens the ledger with %v", err)
	}
	if err := r.HearProgram(&nodeapi.Heartbeat{Node: r.disks[0].node, Speaks: thisProgram}, r.clock); !errors.Is(err, rpc.ErrSiteVersion) {
		t.Errorf("an old store gets %v", err)
	}
	entries := r.HistoryLen()
	if r.must(r.finishUpgrade()); r.HistoryLen() != entries {
		t.Error("a repeat has changed the ledger")
	}
}

func TestTheFinishWaitsForEveryNode(t *testing.T) {
	r := halfUpgraded(t)
	r.allRun(thisProgram)
	r.allRun(nextProgram, "store-4")
	r.wantUnfinished(r.finishUpgrade(), "store-4")
	r.wantUnfinished(r.finishUpgrade("store-4"), "store-4") // only a silent node can be left out

	r.pass(tracker.SilentAfter)
	r.allRun(nextProgram, "store-4", "farm-1")
	r.wantUnfinished(r.finishUpgrade(), "--without farm-1,store-4")
	r.wantUnfinished(r.finishUpgrade("store-44"), "store-44")
	r.must(r.SetStanding("op", userapi.SetStanding{Node: "farm-1", Standing: model.Retired}, r.clock))
	r.wantUnfinished(r.finishUpgrade(), "--without store-4")

	r.must(r.HearProgram(&nodeapi.Heartbeat{Node: site.Node{Role: site.Readout, Host: "spare"}, Speaks: thisProgram}, r.clock))
	r.wantUnfinished(r.finishUpgrade("store-4"), "readout-0 at spare")

	r.elect() // a new leader knows nothing of the nodes, and gives them time to call
	r.pass(time.Second)
	r.allRun(nextProgram, "store-4")
	r.wantUnfinished(r.finishUpgrade("store-4"), "yet to hear from store-4")
	r.pass(tracker.SilentAfter)
	r.allRun(nextProgram, "store-4")
	r.must(r.finishUpgrade("store-4"))
}

func TestNoUpgradeIsFinishedWhileTheMirrorsAreStalled(t *testing.T) {
	r := halfUpgraded(t)
	for _, d := range r.disks {
		d.silent = true
	}
	r.ProbeMirrors()
	r.pass(tracker.SilentAfter)
	r.allRun(nextProgram)
	r.wantUnfinished(r.finishUpgrade(), "two racks")
}

func TestAFeatureSaysWhichVersionItNeeds(t *testing.T) {
	r := halfUpgraded(t)
	r.wantUnfinished(r.Needs(nextProgram.Newest, "a novelty"), "a novelty needs site version")
	r.allRun(nextProgram)
	r.must(r.finishUpgrade())
	r.must(r.Needs(nextProgram.Newest, "a novelty"))
}

func TestLosingControlsDisksDoesNotFinishAnUpgrade(t *testing.T) {
	r := halfUpgraded(t)
	if r.restore(nil); r.SiteVersion() != 0 || r.Notice().Version != 0 {
		t.Errorf("the empty ledger is at version %d", r.SiteVersion())
	}
	if r.recover(); r.SiteVersion() != thisProgram.Newest {
		t.Errorf("the recovered ledger is at version %d", r.SiteVersion())
	}
}

func TestALedgerFromBeforeSiteVersionsGetsTheOldest(t *testing.T) {
	if r := withSample(t, 4); r.SiteVersion() != thisProgram.Oldest {
		t.Errorf("it is at version %d", r.SiteVersion())
	}
}

func TestAnOldProgramDoesNotRecoverPastANewerMirror(t *testing.T) {
	r := halfUpgraded(t)
	backup := r.backup()
	r.disks[0].silent, r.disks[3].silent = true, true // this rack keeps a mirror that the old program can read
	r.allRun(nextProgram)
	r.must(r.finishUpgrade())
	r.pass(2 * tracker.SilentAfter)

	r.config.Speaks, r.disks[0].silent, r.disks[3].silent = thisProgram, false, false
	r.restore(backup)
	if state, err := r.tryRecover(userapi.Recover{LoseData: true}); state.Done || !errors.Is(err, rpc.ErrSiteVersion) {
		t.Fatalf("the old program's recovery gives %+v, %v", state, err)
	}
	r.config.Speaks = nextProgram
	r.elect()
	if r.recover(); r.SiteVersion() != nextProgram.Newest {
		t.Errorf("the recovered ledger is at version %d", r.SiteVersion())
	}
}

func TestALedgerTakesBackAVersionThatItsNodesKnowOf(t *testing.T) {
	r := halfUpgraded(t)
	beat := &nodeapi.Heartbeat{Node: r.disks[0].node, Speaks: nextProgram, SiteVersion: siteversion.Notice{Version: nextProgram.Newest, Ledger: "another site"}}
	if r.must(r.HearProgram(beat, r.clock)); r.SiteVersion() != thisProgram.Newest {
		t.Fatal("a node from another site has finished the upgrade")
	}
	beat.SiteVersion.Ledger = r.txn.Head.ID
	if r.must(r.HearProgram(beat, r.clock)); r.SiteVersion() != nextProgram.Newest {
		t.Errorf("the site stays at version %d", r.SiteVersion())
	}
}

func TestALedgerOfAnOutgrownVersionIsRaisedAsItOpens(t *testing.T) {
	for _, recovered := range []bool{false, true} {
		r := newRig(t, 2)
		r.txn.Head.SiteVersion = siteversion.First
		r.txn.SaveHead()
		r.cut(1, true)
		r.park(span(0, blockIDs), 0, 1)
		r.pass(5 * time.Second)
		if recovered {
			r.restore(nil)
			r.recover()
		} else if r.elect(); r.Notice().Version != 0 {
			t.Errorf("nodes are told %+v before the stores have the raised ledger", r.Notice())
		}
		r.pass(5 * time.Second)
		if r.Notice().Version != thisProgram.Oldest || r.transfers.LastUnmarked != 1 {
			t.Errorf("nodes are told %+v, and the last run of site version 1 is %d", r.Notice(), r.transfers.LastUnmarked)
		}
		r.wantComplete(1, 1)
	}
}

func TestARecoverySaysFromWhichVersionItWouldRaiseTheSite(t *testing.T) {
	r := newRig(t, 2)
	r.txn.Head.SiteVersion = siteversion.Second
	r.txn.SaveHead()
	r.pass(5 * time.Second)
	r.restore(nil)
	for tries := 0; r.Recovered() == nil && tries < 100; tries++ {
		_, err := r.Recover("op", userapi.Recover{}, r.clock)
		r.must(err)
		r.pass(TickPeriod)
	}
	if from, to := r.RecoveredFromVersion(), StoredSiteVersion(r.Recovered()); from != siteversion.Second || to != thisProgram.Oldest {
		t.Errorf("it goes from version %d to %d", from, to)
	}
}
