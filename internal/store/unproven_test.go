package store_test

import (
	"context"
	"log/slog"
	"os"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/node/disks"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/storewire"
	"valmont.example/kestrel/internal/site"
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

// placed starts a store whose ledger is late. takes reports whether the store begins a segment.
func placed(t *testing.T, p store.Placement, ledger *fakeLedger, up chan struct{}) (takes func() bool) {
	c := storetest.Start(t, 1, ledger.join, func(c *store.Config) { c.Placement, c.Ledger = p, lateLedger{c.Ledger, up} })
	return func() bool {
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
}

func TestAStoreThatMayBeAnOldCopyTakesNothingUntilControlAnswers(t *testing.T) {
	t.Parallel()
	ledger, up := new(fakeLedger), make(chan struct{})
	takes := placed(t, store.Placement{Probation: true}, ledger, up)
	if takes() {
		t.Error("it takes a segment before control has answered")
	}
	close(up)
	if ledger.await(t, 0, "it has heard control", func(r nodeapi.StoreSync) bool { return r.Ledger != "" }); !takes() {
		t.Error("it takes none afterwards")
	}
}

func TestAStoreThatRestartsWhileControlIsDownTakesDataOnlyIfItCanProveItsDisk(t *testing.T) {
	t.Parallel()
	for credentials, proves := range map[string]bool{t.TempDir(): true, os.DevNull: false} {
		machine := &site.Site{Dir: t.TempDir(), Credentials: credentials, Nodes: []site.Node{{Role: site.Store, Host: "store", Port: 1}}}
		place, label := disks.PlaceOf(machine, machine.Nodes[0]), disks.Label{ID: "d15c"}
		if err := place.Remember(label, true); err != nil {
			t.Fatal(err)
		}
		takes := placed(t, store.Settle(place, label, slog.New(slog.DiscardHandler)), new(fakeLedger), nil)
		if !proves {
			time.Sleep(time.Second) // waiting proves nothing
		}
		if takes() != proves {
			t.Errorf("with credentials in %s, it takes data: %v", credentials, !proves)
		}
	}
}

func TestAFolderThatAnEarlierProgramServedWaitsForControlOnce(t *testing.T) {
	t.Parallel()
	machine := &site.Site{Dir: t.TempDir(), Credentials: t.TempDir(), Nodes: []site.Node{{Role: site.Store, Host: "store", Port: 1}}}
	place, label := disks.PlaceOf(machine, machine.Nodes[0]), disks.Label{ID: "d15c"}
	start := func(ledger *fakeLedger, up chan struct{}) (takes func() bool) {
		return placed(t, store.Settle(place, label, slog.New(slog.DiscardHandler)), ledger, up)
	}
	if err := place.Remember(label, true); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if !start(new(fakeLedger), nil)() {
			t.Error("a folder that only this program has served waits for control")
		}
	}

	if err := place.Remember(label, false); err != nil { // as an earlier program does
		t.Fatal(err)
	}
	for range 2 {
		if start(new(fakeLedger), nil)() {
			t.Error("what may be an old copy takes data while control is down")
		}
	}
	ledger, up := new(fakeLedger), make(chan struct{})
	takes := start(ledger, up)
	close(up)
	if ledger.await(t, 0, "it has heard control", func(r nodeapi.StoreSync) bool { return r.Ledger != "" }); !takes() {
		t.Error("it takes no data once control has accepted it")
	}
	if !start(new(fakeLedger), nil)() {
		t.Error("it waits for control at its next start too")
	}
}
