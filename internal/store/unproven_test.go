package store_test

import (
	"context"
	"testing"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/storewire"
	"valmont.example/kestrel/internal/store"
	"valmont.example/kestrel/internal/store/storetest"
)

// lateLedger answers no call until a channel is closed.
type lateLedger struct {
	store.Ledger
	up chan struct{}
}

func (l lateLedger) StoreSync(ctx context.Context, sync nodeapi.StoreSync) (nodeapi.StoreOrders, error) {
	select {
	case <-l.up:
		return l.Ledger.StoreSync(ctx, sync)
	case <-ctx.Done():
		return nodeapi.StoreOrders{}, ctx.Err()
	}
}

func TestAStoreThatMayBeAnOldCopyTakesNothingUntilControlAnswers(t *testing.T) {
	t.Parallel()
	ledger, up := new(fakeLedger), make(chan struct{})
	c := storetest.Start(t, 1, ledger.join, func(c *store.Config) { c.Unproven, c.Ledger = true, lateLedger{c.Ledger, up} })
	takes := func() bool {
		socket, err := c.Config().Dial(t.Context(), c.Nodes[0])
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = socket.Close() }()
		conn := &storewire.Conn{Stream: socket}
		if err = conn.SendRequest(storewire.Request{Op: storewire.Put, Segment: segment.ID{Kind: segment.Result, Name: 1}}); err == nil {
			_, err = conn.Reply()
		}
		return err == nil
	}
	if takes() {
		t.Error("it takes a segment before control has answered")
	}
	close(up)
	if ledger.await(t, 0, "it has heard control", func(r nodeapi.StoreSync) bool { return !r.Refusing }); !takes() {
		t.Error("it takes none afterwards")
	}
}
