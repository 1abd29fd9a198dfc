package store_test

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/format/segment/segmenttest"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/storewire"
	"valmont.example/kestrel/internal/store/storetest"
)

// begin has store 0 make an empty buffer segment. The function that it returns writes a parcel to that, and returns the store's answer.
func begin(t *testing.T, c *storetest.Cluster, name uint64) (write func() error) {
	socket, err := c.Config().Dial(t.Context(), c.Nodes[0])
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	conn := &storewire.Conn{Stream: socket}
	if err = conn.SendRequest(storewire.Request{Op: storewire.Append, Segment: segment.ID{Name: name}, Life: time.Millisecond}); err == nil {
		_, err = conn.Reply()
	}
	if err != nil {
		t.Fatal(err)
	}
	return func() error {
		_, err := socket.Write(segment.AppendParcel(nil, segmenttest.Parcel(0, 0, 0)))
		if err == nil {
			_, err = conn.Reply()
		}
		return err
	}
}

// The writer was paused after its other store had acknowledged the parcel, and that store has been lost since.
func TestAfterAFenceOnlyANewSegmentTakesAFirstParcel(t *testing.T) {
	for _, fence := range []bool{true, false} {
		ledger := new(fakeLedger)
		c := storetest.Start(t, 1, ledger.join)
		paused := begin(t, c, 1)
		ledger.order(0, nodeapi.StoreOrders{Round: 1, Fence: fence})
		ledger.await(t, 0, "the round is finished", func(r nodeapi.StoreSync) bool { return r.Offered == 1 })
		if err := paused(); (err != nil) != fence {
			t.Errorf("with a fence: %v, the answer to the paused writer is %v", fence, err)
		}
		if err := begin(t, c, 2)(); err != nil {
			t.Errorf("with a fence: %v, a new segment is refused: %v", fence, err)
		}
	}
}
