package store_test

import (
	"errors"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/storewire"
	"valmont.example/kestrel/internal/store/storetest"
	"valmont.example/kestrel/internal/util/disk/disktest"
)

// Each request that waited would keep a thread or a socket of the process, which the machine's other disks need.
func TestADiskThatHangsIsGivenNoMoreWork(t *testing.T) {
	t.Parallel()
	var disks []*disktest.Memory
	ledger, thaw := new(fakeLedger), make(chan struct{})
	c := storetest.Start(t, 1, ledger.join, memoryDisks(&disks))
	ledger.await(t, 0, "the store knows its ledger", func(r nodeapi.StoreSync) bool { return r.Ledger != "" })
	disks[0].SetHook(func(disktest.Op) error { <-thaw; return nil })
	name := uint64(0)
	ask := func(op storewire.Op, kind segment.Kind) *storewire.Conn {
		socket, err := c.Config().Dial(t.Context(), c.Nodes[0])
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = socket.Close() })
		name++
		conn := &storewire.Conn{Stream: socket}
		request := storewire.Request{Op: op, Segment: segment.ID{Kind: kind, Name: name}, Life: time.Millisecond}
		if err := errors.Join(socket.SetDeadline(time.Now().Add(stuck)), conn.SendRequest(request)); err != nil {
			t.Fatal(err)
		}
		return conn
	}
	func() {
		defer close(thaw)
		ask(storewire.Append, segment.Buffer)
		eventually(t, "the hang shows", func() bool { return c.Metrics(0).Gauge("disk_hung").Value() == 1 })
		for op, kind := range map[storewire.Op]segment.Kind{storewire.Append: segment.Buffer, storewire.Put: segment.Result} {
			if _, err := ask(op, kind).Reply(); !errors.Is(err, storewire.DiskFailed) {
				t.Fatalf("a write of a %v segment gets %v", kind, err)
			}
		}
	}()
	eventually(t, "the hang ends", func() bool { return c.Metrics(0).Gauge("disk_hung").Value() == 0 })
	if _, err := ask(storewire.Append, segment.Buffer).Reply(); err != nil {
		t.Errorf("once the disk answers, a write gets %v", err)
	}
}
