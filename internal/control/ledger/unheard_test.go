package ledger

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

// writeOn lets time pass while a farm node says that it writes to some stores.
func (r *rig) writeOn(d time.Duration, stores ...int) {
	for range d / TickPeriod {
		r.pass(TickPeriod)
		r.Heard(&nodeapi.Heartbeat{Node: site.Node{Role: site.Farm}, WroteTo: stores}, r.clock)
	}
}

func TestNoAllClearWhileAnUnheardStoreMayHaveALastCopy(t *testing.T) {
	r := newRig(t, 1)
	r.silence(1)
	r.writeOn(time.Minute, 0, 1, 2)
	if storage := r.Status(r.clock).Storage; !storage.AllClear(0) {
		t.Fatalf("with every other rack sound, storage is %+v", storage)
	}
	parked := r.park(span(0, 100), 0, 1)
	r.disks[0].wipe()
	r.writeOn(10*time.Second, 0, 1, 2)
	r.stand("store-1", model.Retired)
	r.pass(time.Minute)
	if status := r.Status(r.clock); status.Storage.UnderReplicated == 0 || r.emptied(1) || !slices.Equal(status.Backlog.Awaited, []string{"store-1"}) {
		t.Fatalf("with the last copy on store-1, storage is %+v, and %v are awaited", status.Storage, status.Backlog.Awaited)
	}
	r.disks[1].silent = false
	r.pass(10 * time.Second)
	if r.wantTwoRacks(parked); !r.emptied(1) || !r.Status(r.clock).Storage.AllClear(0) {
		t.Errorf("once it is heard, storage is %+v", r.Status(r.clock).Storage)
	}
}

func TestAnUnheardStoreIsRetiredOnlyOnceEveryIDIsClaimed(t *testing.T) {
	r := newRig(t, 1)
	r.silence(1)
	r.stand("store-1", model.Retired)
	if r.writeOn(time.Minute, 1); r.emptied(1) {
		t.Fatal("the store may be switched off while the farm writes to it")
	}
	if r.pass(time.Minute); r.emptied(1) {
		t.Fatal("the store may be switched off, although farm nodes that control cannot hear may write to it")
	}
	if r.writeOn(time.Minute, 0, 2); r.emptied(1) {
		t.Fatal("the store may be switched off, although a farm node that control does not know of may write to it")
	}
	r.cut(1, true)
	r.park(span(0, 100), 0, 2)
	if r.pass(10 * time.Second); !r.emptied(1) {
		t.Fatal("the store may never be switched off")
	}
	r.disks[0].wipe()
	if r.pass(10 * time.Second); !r.Status(r.clock).Storage.AllClear(0) {
		t.Errorf("after a later loss storage is %+v", r.Status(r.clock).Storage)
	}
}

func TestNoAllClearWhileAnUnheardFarmMayWriteToAnUnheardStore(t *testing.T) {
	r := newRig(t, 1)
	r.silence(1)
	r.pass(time.Minute)
	parked := r.park(span(0, 100), 0, 1)
	r.disks[0].wipe()
	r.pass(time.Minute)
	if status := r.Status(r.clock); status.Storage.UnderReplicated == 0 || !slices.Equal(status.Backlog.Awaited, []string{"store-1"}) {
		t.Fatalf("with the last copy on store-1, storage is %+v, and %v are awaited", status.Storage, status.Backlog.Awaited)
	}
	r.disks[1].silent = false
	r.pass(10 * time.Second)
	if r.wantTwoRacks(parked); !r.Status(r.clock).Storage.AllClear(0) {
		t.Errorf("once it is heard, storage is %+v", r.Status(r.clock).Storage)
	}
}
