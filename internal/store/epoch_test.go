package store_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/store/storetest"
)

func TestASegmentKeepsTheEpochOfItsFirstByteThroughRestartsSalvageAndCopies(t *testing.T) {
	ledger := new(fakeLedger)
	c := storetest.Start(t, 2, ledger.join)
	written := func(write func() error) {
		t.Helper()
		before := len(c.Sealed(0))
		if err := write(); err != nil {
			t.Fatal(err)
		}
		eventually(t, "it is sealed", func() bool { return len(c.Sealed(0)) > before })
	}
	written(begin(t, c, 1))
	idle := begin(t, c, 2)
	ledger.order(0, nodeapi.StoreOrders{Epoch: 7, Round: 1})
	ledger.await(t, 0, "the round is finished", func(r nodeapi.StoreSync) bool { return r.Offered == 1 })
	written(idle)
	c.Stop(0)
	ledger.order(0, nodeapi.StoreOrders{Held: true}) // so only its disk can tell it the epoch
	c.Restart(0)
	written(begin(t, c, 3))
	c.Stop(0)
	sealed := c.Sealed(0)
	folder, _, _ := strings.Cut(c.Path(0, sealed[2]), sealed[2].String())
	if err := os.Rename(c.Path(0, sealed[2]), folder+"0000000000000003-00000000.open"); err != nil {
		t.Fatal(err)
	}
	ledger.order(0, nodeapi.StoreOrders{Epoch: 8, Inventory: 1})
	c.Restart(0)
	wantEpochs := func(store int) {
		t.Helper()
		offers := slices.Clone(ledger.await(t, store, "all are offered", func(r nodeapi.StoreSync) bool { return len(r.Offers) == 3 }).Offers)
		slices.SortFunc(offers, func(a, b nodeapi.Offer) int { return a.Segment.Compare(b.Segment) })
		for i, want := range []uint32{0, 7, 7} {
			if o := offers[i]; !o.Inherited || o.Epoch != want {
				t.Errorf("store %d offers %+v, which is of epoch %d", store, o, want)
			}
		}
	}
	wantEpochs(0)
	copies := nodeapi.StoreOrders{Epoch: 8}
	for _, id := range sealed {
		copies.Copy = append(copies.Copy, model.CopyOrder{Segment: id, From: c.Nodes[:1], Inherited: true})
	}
	ledger.order(1, copies)
	wantEpochs(1)
	c.Stop(1)
	ledger.order(1, nodeapi.StoreOrders{Epoch: 8, Inventory: 1, Scrub: 1})
	c.Restart(1)
	wantEpochs(1)
	if r := ledger.await(t, 1, "the scrub ends", func(r nodeapi.StoreSync) bool { return r.Scrubbed == 1 }); damage(r) {
		t.Errorf("it finds damage: %v", r.Damaged)
	}
}
