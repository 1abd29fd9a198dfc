package store_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/format/segment/segmenttest"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/storewire"
	"valmont.example/kestrel/internal/store"
	"valmont.example/kestrel/internal/store/storetest"
	"valmont.example/kestrel/internal/util/disk/disktest"
)

// vettingLedger answers only while it is up, and only a store that says where its disk is.
type vettingLedger struct{ up atomic.Bool }

func (l *vettingLedger) StoreSync(_ context.Context, sync nodeapi.StoreSync) (nodeapi.StoreOrders, error) {
	if !l.up.Load() || sync.Mount.Point == "" {
		return nodeapi.StoreOrders{}, rpc.ErrUnavailable
	}
	return nodeapi.StoreOrders{Ledger: "ours"}, nil
}

func TestAnEmptyFolderTakesNoWriteUntilTheLedgerHasAcceptedIt(t *testing.T) {
	ledger := new(vettingLedger)
	c := storetest.Start(t, 2, memoryDisks(new([]*disktest.Memory)), func(c *store.Config) {
		if c.Ledger, c.Mount = ledger, (nodeapi.Mount{Folder: "/var/store", Point: "/var/store"}); c.Node.Index == 0 {
			c.Mount.Point = "/"
		}
	})
	if _, stores, err := c.Client().Put(t.Context(), segment.Archive, 1, parcels(1)); !errors.Is(err, storewire.Full) {
		t.Fatalf("an archive is on %v: %v", stores, err)
	}
	ledger.up.Store(true)
	w := c.Client().NewWriter(time.Hour)
	defer w.Close()
	confirmed(t, w.Write(segmenttest.Parcel(0, 1, eventBytes)))
	ledger.up.Store(false)
	c.Restart(0)
	put(t, c, segment.Archive, 2)
}
