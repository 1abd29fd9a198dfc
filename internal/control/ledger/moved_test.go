package ledger

import (
	"errors"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/site"
)

// relistedWithANewEntry has store 1 stop, and the site file gain an entry. An empty disk then calls from the store's address.
func relistedWithANewEntry(t *testing.T) *rig {
	r := newRig(t, 1)
	r.placeStores("a b c d e f")
	r.park(span(0, 100), 0, 1)
	r.pass(time.Second)
	r.disks[1].silent = true
	r.relist(site.Store, "a b c d e f new")
	r.pass(2 * SilentAfter)
	for range 2 {
		if _, err := r.StoreSync(nodeapi.StoreSync{Node: r.disks[1].node, Boot: 98}, r.clock); !errors.Is(err, rpc.ErrConflict) {
			t.Fatalf("the empty disk is told %v", err)
		}
		r.pass(time.Minute)
	}
	return r
}

func TestAnEmptyMachineAtAMovedStoresOldAddressDoesNotKeepItOut(t *testing.T) {
	r := relistedWithANewEntry(t)
	r.disks[1].node.Host = "new"
	r.disks[1].restart()
	if r.pass(time.Second); r.startEmpty(1, "b") != 6 || len(r.Orders().Stores) != 7 {
		t.Errorf("the stores that take writes are %v", r.Orders().Stores)
	}
}

func TestAnEmptyDiskReplacesAStoreOnceNoNewEntryCanBringIt(t *testing.T) {
	for name, settle := range map[string]func(*rig){
		"the new store calls": func(r *rig) { r.startEmpty(6, "new") },
		"it is written off":   func(r *rig) { r.stand("store-6", model.Absent) },
	} {
		r := relistedWithANewEntry(t)
		if settle(r); r.startEmpty(1, "b") != 1 {
			t.Errorf("%s, and the empty disk is not store-1", name)
		}
	}
}
