package ledger

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger/tracker"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
)

func (r *rig) callVacant(node site.Node, vacancy nodeapi.Vacancy) (nodeapi.StoreOrders, error) {
	return r.StoreSync(nodeapi.StoreSync{Node: node, Boot: 99, Vacancy: vacancy}, r.clock)
}

// carry restarts a disk on another host, under the number that the ledger gives it there.
func (r *rig) carry(d *disk, host string) {
	r.Helper()
	d.node.Host = host
	d.restart()
	if orders := r.call(d); orders.Renumber != nil {
		d.node.Index = *orders.Renumber
		d.restart()
	}
}

func TestAPlaceThatHasHadADiskIsNeverFormatted(t *testing.T) {
	r := newRig(t, 1)
	parked := r.park(span(0, 100), 0, 1)
	r.pass(time.Second)
	r.disks[1].silent = true
	r.elect()
	refused := func(when string) {
		t.Helper()
		if orders, err := r.callVacant(r.disks[1].node, nodeapi.SeemsNew); orders.Format || !errors.Is(err, nodeapi.ErrDiskMissing) || r.writesTo(1) {
			t.Fatalf("%s, the empty place is told %+v, %v, and the writers %v", when, orders, err, r.Orders().Stores)
		}
	}
	refused("under a new leader")
	r.pass(2 * time.Second)
	if len(r.holders(parked)) != 3 {
		t.Errorf("2 s after its disk went missing, the segment is on %v", r.holders(parked))
	}
	for _, standing := range []model.Standing{model.Absent, model.Present, model.Retired, model.Present} {
		r.stand("store-1", standing)
		r.pass(time.Minute)
		refused("while the store is " + string(standing))
	}
}

func TestANewPlaceIsFormattedOnlyOnTheWordOfACurrentLedger(t *testing.T) {
	r := newRig(t, 1)
	r.placeStores("a b c d e f")
	r.relist(site.Store, "a b c d e f new")
	added := site.Node{Role: site.Store, Index: 6, Host: "new", Port: 1}
	if orders, _ := r.callVacant(added, nodeapi.SeemsNew); orders.Format {
		t.Error("a ledger that may be old has it formatted")
	}
	r.pass(time.Second)
	if orders, _ := r.callVacant(added, nodeapi.DiskMissing); orders.Format {
		t.Error("it is formatted, though its machine remembers a disk")
	}
	if orders, err := r.callVacant(added, nodeapi.SeemsNew); !orders.Format {
		t.Errorf("it is told %+v, %v", orders, err)
	}
	r.disks[1].silent = true
	r.restore(nil)
	for range 2 { // before and after the other stores have called
		if orders, _ := r.callVacant(r.disks[1].node, nodeapi.SeemsNew); orders.Format {
			t.Error("an empty ledger has a used place formatted")
		}
		r.pass(2 * tracker.SilentAfter)
	}
}

// finishedOnHosts has a filed run on six stores, each at an address of its own.
func finishedOnHosts(t *testing.T) *rig {
	r := oldRun(t)
	r.placeStores("a b c d e f")
	r.pass(time.Minute)
	return r
}

func (r *rig) wantOldRunWhole(when string) {
	r.Helper()
	r.pass(2 * time.Minute)
	if run, storage := r.Runs()[0], r.Status(r.clock).Storage; run.Complete != oldBlocks || !storage.AllClear(0) {
		r.Errorf("%s, %d blocks are complete, and storage is %+v", when, run.Complete, storage)
	}
}

func TestDisksThatWereReplacedReturnElsewhereAsStoresOfTheirOwn(t *testing.T) {
	r := finishedOnHosts(t)
	var pulled []*disk
	for _, d := range r.disks {
		pulled = append(pulled, new(*d))
		d.files = map[segment.ID]*file{}
		d.wipe()
	}
	r.relist(site.Store, "a b c d e f g h i j k l")
	r.pass(time.Minute)
	r.wantInHistory("disk replaced", "store-1")
	if run := r.Runs()[0]; run.Complete != 0 {
		t.Fatalf("without the disks, %d blocks are complete", run.Complete)
	}
	for i, d := range pulled {
		r.carry(d, string(rune('g'+i)))
		if r.disks = append(r.disks, d); d.node.Index != 6+i {
			t.Fatalf("the old disk of store-%d runs as %s", i, d.node.Name())
		}
	}
	r.wantOldRunWhole("with the old disks back in other places")
}

func TestSwappedDisksKeepTheirNumbers(t *testing.T) {
	r := finishedOnHosts(t)
	r.disks[1].silent, r.disks[2].silent = true, true
	r.pass(tracker.SilentAfter + time.Second)
	r.carry(r.disks[1], "c")
	r.carry(r.disks[2], "b")
	one, _ := r.Member("store-1")
	two, _ := r.Member("store-2")
	if got := fmt.Sprint(one.Node.Host, one.Node.Rack, two.Node.Host, two.Node.Rack); got != "c2b1" {
		t.Errorf("the hosts and racks are %s", got)
	}
	r.wantOldRunWhole("after the swap")
}

func TestACloneOfARunningDiskNeverTakesItsName(t *testing.T) {
	r := finishedOnHosts(t)
	r.relist(site.Store, "a b c d e f new")
	r.pass(time.Second)
	clone := nodeapi.StoreSync{Node: r.disks[1].node, Disk: r.disks[1].id, Ledger: "test", Boot: 9, Mirror: r.disks[1].replica.Report()}
	clone.Node.Host, clone.Node.Index = "new", 6
	if orders, _ := r.StoreSync(clone, r.clock); orders.Renumber == nil || *orders.Renumber != 1 {
		t.Errorf("under its place's number the clone is told %+v", orders)
	}
	clone.Node.Index = 1
	if _, err := r.StoreSync(clone, r.clock); !errors.Is(err, rpc.ErrConflict) || !r.writesTo(1) || r.writesTo(6) {
		t.Errorf("it is told %v, and the writers %v", err, r.Orders().Stores)
	}
}

func TestAnotherSitesDiskIsNeverRenumbered(t *testing.T) {
	r := finishedOnHosts(t)
	foreign := nodeapi.StoreSync{Node: r.disks[1].node, Disk: "theirs", Ledger: "another"}
	foreign.Node.Index = 4
	if orders, err := r.StoreSync(foreign, r.clock); orders.Renumber != nil || err == nil || !slices.Equal(r.Foreign(), []string{"store-1"}) {
		t.Errorf("it is told %+v, %v, and %v are named", orders, err, r.Foreign())
	}
}

func TestAMachineThatKeptItsStoreOnTheRootFileSystemMayReturnEmpty(t *testing.T) {
	for _, c := range []struct{ was, is bool }{{true, true}, {true, false}, {false, true}} {
		r := newRig(t, 1)
		r.disks[1].next.OnRoot = c.was
		r.pass(time.Second)
		orders, _ := r.StoreSync(nodeapi.StoreSync{Node: r.disks[1].node, Vacancy: nodeapi.SeemsNew, OnRoot: c.is}, r.clock)
		if orders.Format != (c.was && c.is) {
			t.Errorf("%+v: it is told %+v", c, orders)
		}
	}
}

func TestRecoveryDoesNotWaitAtTheNewAddressesOfDisksThatItHasHeard(t *testing.T) {
	r := newRig(t, 1)
	r.placeStores("a b c d e f")
	r.relist(site.Store, "a moved again d e f")
	r.disks[1].node.Host, r.disks[2].node.Host = "moved", "again"
	r.restore(nil)
	r.pass(2 * tracker.SilentAfter)
	for range 20 {
		if _, err := r.Recover("op", userapi.Recover{}, r.clock); err != nil || r.Recovered() != nil {
			r.must(err)
			return
		}
		r.pass(TickPeriod)
	}
	t.Errorf("with every store running, the recovery waits for %v", r.recovery.awaited)
}
