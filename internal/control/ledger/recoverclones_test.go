package ledger

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

func TestARecoveryHearsAClonedDiskAsAStoreOfItsOwn(t *testing.T) {
	r := newRig(t, 1)
	r.placeStores("a b c d e f")
	r.pass(2 * tracker.SilentAfter)
	r.finish()
	clone := r.disks[0].clone("new")
	r.relist(site.Store, "a b c d e f new")
	r.restore(nil)
	var orders nodeapi.StoreOrders
	for try := 0; try < 100 && !orders.NewID; try++ {
		sync := clone.next
		sync.Node, sync.Disk, sync.Mirror = clone.node, clone.id, clone.replica.Report()
		orders, _ = r.StoreSync(sync, r.clock) // it is refused until both disks have gone on calling
		r.pass(TickPeriod)
	}
	if !orders.NewID {
		t.Fatal("the clone is shut out, so the recovery waits for its place")
	}
	clone.node.Index, clone.id, clone.silent, r.disks = *orders.Renumber, "its own", false, append(r.disks, clone)
	if state, err := r.tryRecover(userapi.Recover{}); !state.Done {
		t.Fatalf("the recovery gives %+v, %v", state, err)
	}
	r.pass(time.Minute)
	r.wantStates(model.Complete)
	if storage := r.Status(r.clock).Storage; !storage.AllClear(0) || !r.writesTo(clone.node.Index) {
		t.Errorf("the clone is %v, and storage is %+v", clone.node, storage)
	}
}
