package ledger

import (
	"maps"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/mirrorwire"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
)

// addToSiteFile gives the site one more store, which the next leader finds in its file.
func (r *rig) addToSiteFile(rack int) {
	node := site.Node{Role: site.Store, Index: len(r.disks), Host: "new", Port: len(r.disks), Rack: rack}
	r.config.Nodes = append(r.config.Nodes, node)
	r.addDisk(node)
}

func TestAStoreThatIsAddedBesideOneFaultCastsNoDoubt(t *testing.T) {
	for name, fault := range map[string]func(*disk){"dead": func(d *disk) { d.silent = true }, "replaced": (*disk).wipe} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 2)
			r.cut(1, true)
			r.park(span(0, blockIDs), 1, 2)
			r.pass(5 * time.Second)
			for _, d := range r.disks {
				d.restart()
			}
			fault(r.disks[3])
			r.addToSiteFile(1)
			r.elect()
			r.pass(15 * time.Second)
			if state, err := r.Recover("op", userapi.Recover{LookOnly: true}, r.clock); err != nil || !state.Done || state.MayHaveLost || state.NextRun != 0 {
				t.Fatalf("the ledger stands at %+v, %v", state, err)
			}
			r.wantHeldByRecovery()
			r.wantComplete(1, 1)
		})
	}
}

func TestAStoreThatWasAddedAfterABackupStillShowsItToBeOld(t *testing.T) {
	r := newRig(t, 2)
	r.pass(5 * time.Second)
	backup := maps.Clone(r.stored)
	r.silence(1, 2, 4, 5)
	r.addToSiteFile(1)
	r.elect()
	r.pass(15 * time.Second)
	r.cut(1, true)
	r.pass(5 * time.Second)
	for i, d := range r.disks {
		d.restart()
		d.silent = i%3 == 0 && i < 6
	}
	r.restore(backup)
	if r.pass(15 * time.Second); r.Stale() == "" {
		t.Error("the backup counts as current")
	}
}

func TestADeadStoreStaysExcusedIfTheSiteStopsJustAfterAnElection(t *testing.T) {
	r := newRig(t, 2)
	r.silence(0)
	r.elect()
	r.pass(time.Second)
	if !r.commits.Established() {
		r.pass(5 * time.Second)
	}
	r.elect()
	for !r.commits.Established() {
		r.pass(TickPeriod)
	}
	r.pass(2 * TickPeriod)
	r.disks[1].silent = true
	r.elect()
	if r.pass(15 * time.Second); !r.commits.Established() {
		t.Errorf("the ledger waits for %v", r.Status(r.clock).Backlog.Awaited)
	}
}

func TestCommitsThatMayBeLostAreAnnouncedUntilAnOperatorHasChecked(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, true)
	r.park(span(0, blockIDs), 0, 1)
	r.wantComplete(ids.Run(1), 1)
	r.pass(5 * time.Second)
	backup := maps.Clone(r.stored)
	for _, d := range r.disks {
		if d.restart(); d.node.Rack != 0 {
			d.wipe()
		}
	}
	r.restore(backup)
	for _, checked := range []bool{false, true} {
		r.pass(5 * time.Second)
		r.elect()
		state, err := r.tryRecover(userapi.Recover{})
		if announced := r.Status(r.clock).Backlog.MayLackCommits; err != nil || len(state.Held) > 0 || state.MayHaveLost == checked || announced == checked {
			t.Errorf("checked: %v, announced: %v, and the recovery says %+v, %v", checked, announced, state, err)
		}
		r.must(r.EndRecoveryHold("op", r.clock))
	}
}

// The backup knows neither the new store nor the commits that only it and the late rack had.
func TestABlankNewStoreIsExcusedOnlyIfTwoRacksVouchForTheLedger(t *testing.T) {
	r := newRig(t, 2)
	r.pass(5 * time.Second)
	r.silence(1, 2, 4, 5)
	backup := r.backup()
	r.addToSiteFile(1)
	r.elect()
	r.pass(15 * time.Second)
	r.mask(1, true)
	r.pass(5 * time.Second)
	for _, d := range r.disks {
		d.restart()
		d.silent = d.node.Rack == 0
	}
	r.disks[6].wipe()
	r.restore(backup)
	if r.pass(time.Minute); r.commits.Current() {
		t.Fatal("control goes on from the backup")
	}
	r.disks[0].silent, r.disks[3].silent = false, false
	r.pass(5 * time.Second)
	if r.recover(); r.Orders().Masked.Empty() {
		t.Error("the mask is lost")
	}
}

func TestAStoreIsRecordedAsUnmarkedOnlyFromSiteVersionFourOn(t *testing.T) {
	for _, version := range []siteversion.Version{siteversion.Third, siteversion.Fourth} {
		r := newRig(t, 2)
		r.txn.Head.SiteVersion = version
		st := r.members.StoreAt(0)
		if r.presence.NoteMirror(st, mirrorwire.Report{}); st.Unmarked != (version == siteversion.Fourth) {
			t.Errorf("at site version %d, the record is %+v", version, st.NodeRecord)
		}
	}
}
