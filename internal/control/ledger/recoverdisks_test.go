package ledger

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/mirror/mirrortest"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

func TestARecoveryThatWasRefusedReadsADiskThatIsBroughtBack(t *testing.T) {
	for _, loseData := range []bool{false, true} {
		r := newRig(t, 2)
		var old []mirrortest.Memory
		for _, d := range r.disks {
			old = append(old, d.mirror.Clone())
		}
		r.cut(1, false)
		r.park(span(0, 100), 3, 4)
		r.drain(3, 4)
		story := r.story()
		var back *disk
		var newest *mirrortest.Memory
		for i, d := range r.disks {
			if d.replica.Report().Copy.Era != 0 { // the other stores go on knowing which commit was safe
				back, newest, d.mirror = d, d.mirror, &old[i]
				d.restart()
			}
		}
		r.restore(nil)
		if _, err := r.tryRecover(userapi.Recover{}); !errors.Is(err, rpc.ErrConflict) {
			t.Fatalf("on old disks, the recovery gives %v", err)
		}
		back.mirror = newest
		back.restart()
		r.pass(time.Second)
		if state, err := r.tryRecover(userapi.Recover{LoseData: loseData}); !state.Done || r.commits.Lossy || !reflect.DeepEqual(r.story(), story) {
			t.Errorf("with --lose-data %v, the recovery gives %+v, %v, or has lost commits", loseData, state, err)
		}
	}
}

func TestARecoveryOnTwoEmptyRacksSkipsNumbersAndSaysWhy(t *testing.T) {
	r, _ := archived(t)
	r.disks[2].silent, r.disks[5].silent = true, true
	forgotten := r.start("two").Number.FirstRun()
	r.pass(time.Second)
	bringBack := r.mirrorsNow()
	for _, d := range r.disks {
		if d.restart(); d.node.Rack != 2 {
			d.wipe()
		}
	}
	r.restore(nil)
	if state, err := r.tryRecover(userapi.Recover{}); !state.Done || state.NextRun <= forgotten || r.commits.Lossy {
		t.Errorf("the recovery gives %+v, %v", state, err)
	}
	r.wantInHistory(bulletin.RecoverAction, "store-0 store-1 store-3 store-4")
	bringBack()
	if r.pass(time.Second); r.Stale() == "" {
		t.Error("the real disks return with later commits, and nobody notices")
	}
}

func TestARecoveryOnEmptyDisksLeavesACallerItsRunNumbers(t *testing.T) {
	r, _ := archived(t)
	_, err := r.StartRun("op", userapi.StartRun{Token: "two", Menu: "v1", Rate: blockIDs, Block: time.Second, Number: 400000}, nil, r.clock)
	r.must(err)
	r.pass(time.Second)
	r.disks[0].wipe()
	r.disks[1].wipe()
	r.restore(nil)
	if r.recover(); r.fills.NextNumber() != 400001 {
		t.Errorf("the next run is number %d", r.fills.NextNumber())
	}
}
