package ledger

import (
	"errors"
	"testing"
	"time"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

func TestAnEmptyMachineAtAMovedStoresOldAddressDoesNotKeepItOut(t *testing.T) {
	refusal := func(emptyCallsFirst bool) error {
		r := newRig(t, 1)
		r.placeStores("a b c d e f")
		r.park(span(0, 100), 0, 1)
		r.pass(time.Second)
		moved := r.disks[1]
		moved.silent = true
		r.relist(site.Store, "a b c d e f moved")
		if r.pass(2 * SilentAfter); emptyCallsFirst {
			r.startEmpty(1, "b")
		}
		r.pass(time.Minute)
		moved.node.Host = "moved"
		_, err := r.StoreSync(api.StoreSync{Node: moved.node, Ledger: moved.next.Ledger, Boot: 99, Mirror: moved.replica.Report()}, r.clock)
		return err
	}
	if err := refusal(false); err != nil {
		t.Fatalf("with nothing at its old address, the store is told %v", err)
	}
	err := refusal(true)
	if err != nil && !errors.Is(err, api.ErrConflict) {
		t.Fatal(err)
	}
	openbug.Expect(t, err != nil, "the empty machine counts as its replacement, and the disk with the data is refused")
}
