package ledger

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
)

// loseDisks restarts all stores, those of some racks on empty disks, and has control recover from empty ones.
func (r *rig) loseDisks(racks ...int) userapi.Recovery {
	for _, d := range r.disks {
		if d.restart(); slices.Contains(racks, d.node.Rack) {
			d.wipe()
		}
	}
	r.restore(nil)
	state, err := r.tryRecover(userapi.Recover{})
	if r.must(err); !state.Done {
		r.Fatalf("the recovery stops at %+v", state)
	}
	return state
}

func (r *rig) wantHeldByRecovery(runs ...ids.Run) {
	r.Helper()
	if held := r.Status(r.clock).Backlog.HeldByRecovery; !slices.Equal(held, runs) {
		r.Fatalf("a recovery holds runs %v, and not %v", held, runs)
	}
}

func TestARecoveryOnTwoEmptyRacksDecidesNothingAgain(t *testing.T) {
	for _, version := range []siteversion.Version{siteversion.Second, siteversion.Third} {
		r := newRig(t, 2)
		r.txn.Head.SiteVersion = version
		r.txn.SaveHead()
		r.cut(1, true)
		r.park(span(0, blockIDs), 0, 1)
		r.pass(5 * time.Second)
		r.silence(0, 3)
		r.drain(1, 2)
		r.wantStates(model.Complete)
		if state := r.loseDisks(1, 2); !state.MayHaveLost || !slices.Equal(state.Held, []ids.Run{1}) {
			t.Fatalf("the recovery says %+v", state)
		}
		r.HoldStageTwo("job", false, r.clock) // neither of these is that hold's end
		r.must(r.HoldRun("job", 1, false, r.clock))
		r.elect()
		if r.pass(5 * time.Second); r.Lease("farm-0", r.clock) != nil || r.blocks(1)[0].Lacks() != model.LacksUnknown {
			t.Fatalf("at site version %d, its events are decided again, or readers are not told: %+v", version, r.blocks(1))
		}
		r.wantHeldByRecovery(1)
		r.must(r.EndRecoveryHold("op", r.clock))
		r.elect()
		r.wantHeldByRecovery()
		r.wantComplete(1, 1)
	}
}

func TestARecoveryWithinThePromiseHoldsNothing(t *testing.T) {
	for _, racks := range [][]int{nil, {0}, {1}, {2}} {
		r := newRig(t, 2)
		r.cut(1, true)
		r.park(span(0, blockIDs), 0, 1)
		r.pass(5 * time.Second)
		if state := r.loseDisks(racks...); state.MayHaveLost || len(state.Held) > 0 {
			t.Errorf("without racks %v, the recovery says %+v", racks, state)
		}
		r.wantComplete(1, 1)
	}
}

func TestGoingOnWithoutSilentStoresHoldsToo(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, true)
	r.park(span(0, blockIDs), 0, 1)
	r.pass(5 * time.Second)
	for _, d := range r.disks {
		d.silent = d.node.Rack != 0
	}
	r.elect()
	r.pass(15 * time.Second)
	if state, err := r.RecoverOnce("token", "op", userapi.Recover{LoseData: true}, r.clock); err != nil || !state.Recovered || !state.MayHaveLost {
		t.Errorf("the command says %+v, %v", state, err)
	}
	r.wantHeldByRecovery(1)
}

func TestLostPayloadsCanBeGivenAgainBeforeAnythingFallsBack(t *testing.T) {
	r := newGateRig(t, waitFor(time.Minute))
	r.parkBlocks(1, 1, false)
	r.pass(time.Second)
	r.loseDisks(1, 2)
	later := r.fills.Get(1).DoubtedBefore
	if _, err := r.offer("a", 1, ids.Range{}); !errors.Is(err, rpc.ErrConflict) {
		t.Fatalf("a payload for a held block gives %v", err)
	}
	r.park(span(later*blockIDs, (later+1)*blockIDs), 0, 1)
	r.cut(later+1, false)
	r.give("b", 1, ids.One(later))
	if r.work(2 * time.Minute); len(r.used) != 1 || r.used[later] != "b" {
		t.Fatalf("only block %d came after the recovery, and the blocks were decided with %v", later, r.used)
	}
	r.must(r.EndRecoveryHold("op", r.clock))
	r.work(30 * time.Second)
	r.give("a", 1, ids.One(0))
	if r.work(3 * time.Second); r.used[0] != "a" {
		t.Errorf("the blocks were decided with %v", r.used)
	}
}

func TestAHoldThatRefusesARunsPayloadLetsNoneOfItsBlocksFallBack(t *testing.T) {
	for _, given := range []string{"a", ""} {
		r := newGateRig(t, waitFor(time.Minute))
		r.parkBlocks(1, 1, false)
		r.pass(time.Second)
		r.loseDisks(1, 2)
		later := r.fills.Get(1).DoubtedBefore
		r.park(span(later*blockIDs, (later+1)*blockIDs), 0, 1)
		r.cut(later+1, false)
		if _, err := r.offer("a", 1, ids.Range{}); !errors.Is(err, rpc.ErrConflict) {
			t.Fatalf("the run's payload gives %v", err)
		}
		r.work(2 * time.Minute)
		r.must(r.EndRecoveryHold("op", r.clock))
		if r.work(30 * time.Second); len(r.used) > 0 {
			t.Fatalf("blocks have fallen back while the run's payload was refused, or just after: %v", r.used)
		}
		if given != "" {
			r.give(given, 1, ids.Range{})
		}
		if r.work(35 * time.Second); r.used[later] != cmp.Or(given, "-!") {
			t.Errorf("with the payload %q, the blocks were decided with %v", given, r.used)
		}
	}
}

func TestOnlyTheCommandThatRecoveredIsToldSo(t *testing.T) {
	r := newRig(t, 2)
	r.restore(nil)
	_, err := r.RecoverOnce("first /v1/recover", "op", userapi.Recover{}, r.clock)
	r.must(err)
	r.recover()
	for token, want := range map[string]bool{"first /v1/recover": true, "second /v1/recover": false, "": false} {
		if state, err := r.RecoverOnce(token, "op", userapi.Recover{}, r.clock); err != nil || !state.Done || state.Recovered != want {
			t.Errorf("the command %q is told %+v, %v", token, state, err)
		}
	}
}

func TestABackupThatMatchesTheOnlyRackLeftIsHeld(t *testing.T) {
	for _, emptied := range [][]int{{1}, {1, 2}} {
		r := newRig(t, 2)
		r.cut(1, true)
		r.park(span(0, blockIDs), 0, 1)
		r.pass(5 * time.Second)
		backup := maps.Clone(r.stored)
		if len(emptied) > 1 {
			r.silence(0, 3)
			r.drain(1, 2)
			r.wantStates(model.Complete)
		}
		for _, d := range r.disks {
			if d.restart(); slices.Contains(emptied, d.node.Rack) {
				d.wipe()
			}
		}
		r.restore(backup)
		if r.pass(5 * time.Second); len(emptied) > 1 {
			if r.Stale() != "" || r.Lease("farm-0", r.clock) != nil {
				t.Fatalf("events are decided again, or the ledger is stale: %q", r.Stale())
			}
			r.wantHeldByRecovery(1)
			r.must(r.EndRecoveryHold("op", r.clock))
			r.elect()
		}
		r.wantComplete(1, 1)
	}
}

func TestADiskThatNeverKnewTheLedgerIsNoLostDisk(t *testing.T) {
	for _, replaced := range []bool{false, true} {
		r := newRig(t, 2)
		r.cut(1, true)
		r.park(span(0, blockIDs), 0, 2)
		late := r.disks[4]
		late.wipe()
		r.pass(TickPeriod)
		id := late.id
		if late.wipe(); !replaced { // it falls silent before it has stored the reply to its first call
			late.id = id
		}
		r.members.StoreAt(4).Untied, late.silent = true, true
		r.members.Save(r.members.StoreAt(4).NodeEntry)
		r.pass(10 * time.Second)
		if state := r.loseDisks(0); state.MayHaveLost != replaced || (len(state.Held) > 0) != replaced {
			t.Errorf("with the disk replaced: %v, the recovery says %+v", replaced, state)
		}
	}
}

// The store went down after it had learnt the ledger's ID, and before any commit had reached its disk.
func TestAStoreThatNeverHadAMirrorIsNoLostDisk(t *testing.T) {
	r := newRig(t, 2)
	r.cut(1, true)
	r.park(span(0, blockIDs), 0, 1)
	r.addDisk(site.Node{Role: site.Store, Index: 6, Host: "new", Rack: 1})
	young := r.disks[6]
	young.next.Ledger = r.call(young).Ledger
	r.call(young) // the reply is lost
	young.silent = true
	r.pass(5 * time.Second)
	young.silent = false
	if state := r.loseDisks(0); state.MayHaveLost || len(state.Held) > 0 {
		t.Errorf("only one rack is lost, and the recovery says %+v", state)
	}
}
