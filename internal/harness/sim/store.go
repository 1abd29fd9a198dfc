package sim

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/store"
)

// storeNode is what the product's store needs around it: control, and a log.
type storeNode struct {
	slog.Handler // that discards
	*process
	caller *thread // the one that calls the ledger
	// hasPageLists means that this process has been sent a list, and askedToConfirm that its last inventory was to confirm pages.
	hasPageLists, askedToConfirm bool
}

// startStore runs the product's whole store. One that cannot open its disk exits, and is started again.
func startStore(p *process) {
	p.listener = &listener{process: p}
	p.spawn(func() {
		n := &storeNode{Handler: slog.DiscardHandler, process: p}
		files := p.mountStoreDisk()
		s, err := store.Open(store.Config{
			Node: p.node, Boot: p.id, FS: files, Disk: p.storeDisk.id, BufferBytes: p.bufferBytes,
			Ledger: n, Peers: p.storeClient(), Log: slog.New(n), Clock: n,
		})
		switch {
		case err == nil:
			s.Serve(p.ctx, p.listener, &listener{process: p})
		case p.dead:
		case p.now < p.badDiskUntil:
			p.crash(time.Second/4, false)
		default:
			p.failf("%s does not start: %v", p.node.Name(), err)
		}
	})
}

// Wait lets the chores, which nearly always find nothing to do, oversleep.
func (n *storeNode) Wait(ctx context.Context, d time.Duration, wake <-chan struct{}) bool {
	if n.current != n.caller {
		d += n.between(0, 300*time.Millisecond)
	}
	return n.process.Wait(ctx, d, wake)
}

func (n *storeNode) StoreSync(_ context.Context, sent nodeapi.StoreSync) (nodeapi.StoreOrders, error) {
	n.caller = n.current
	kept := n.keeper.Tell(n.wallClock())
	orders, err := request(n.process, func(l *ledger.Ledger, now time.Time) (nodeapi.StoreOrders, error) {
		n.beatWithSync(l, kept, now)
		return l.StoreSync(sent, now)
	})
	if err != nil && !errors.Is(err, rpc.ErrConflict) && !n.dead {
		n.failf("the ledger refuses %s: %v", n.node.Name(), err)
	}
	if len(sent.Offers)+len(orders.Delete)+len(orders.Copy) > 0 || orders.Round+orders.Inventory != 0 {
		n.logf("offers %v, round %x; is to delete %v, copy %v; round %x, inventory %x", sent.Offers, sent.Offered, orders.Delete, orders.Copy, orders.Round, orders.Inventory)
	}
	if err == nil && !orders.Held && sent.Offered != 0 && !n.dead {
		n.lossUnheard = false
	}
	for _, offer := range sent.Offers {
		if err == nil && !orders.Held {
			n.checker.offered(offer.Segment, n.node.Rack)
		}
	}
	for _, id := range orders.ReadManifests {
		n.seen[id.Kind.String()+" read"]++
	}
	n.notePages(sent, orders.Pages)
	return orders, err
}

// notePages counts the rare paths of the exchange about pages.
func (n *storeNode) notePages(sent nodeapi.StoreSync, orders nodeapi.PageOrders) {
	if len(orders.Lists)+len(orders.Ended)+len(sent.Pages.Missing)+len(sent.Pages.Damaged) > 0 {
		n.logf("says of pages %+v; is sent the lists %+v; pages %d have ended", sent.Pages, orders.Lists, orders.Ended)
	}
	confirms := n.askedToConfirm && sent.Inventory != nil && sent.Inventory.Last && len(sent.Inventory.Unconfirmed) == 0
	n.askedToConfirm = len(orders.Held) > 0
	for path, taken := range map[string]bool{
		"pages confirmed from saved lists": confirms && !n.hasPageLists,
		"page loaded":                      len(orders.Ended) > 0,
		"inventory with pages":             len(orders.Held) > 0,
		"page unconfirmed":                 sent.Inventory != nil && len(sent.Inventory.Unconfirmed) > 0,
		"paged copy missing":               slices.ContainsFunc(sent.Pages.Missing, func(l nodeapi.PageList) bool { return len(l.Segments) > 0 }),
		"paged copy damaged":               len(sent.Pages.Damaged) > 0,
	} {
		if taken {
			n.seen[path]++
		}
	}
	n.hasPageLists = n.hasPageLists || len(orders.Lists) > 0
}

func (n *storeNode) Enabled(context.Context, slog.Level) bool { return !n.dead }

// Handle fails the schedule if the store logs an error for which it has been given no cause.
func (n *storeNode) Handle(_ context.Context, r slog.Record) error {
	var attrs []slog.Attr
	conflict := false
	r.Attrs(func(a slog.Attr) bool {
		err, _ := a.Value.Any().(error)
		attrs, conflict = append(attrs, a), conflict || errors.Is(err, rpc.ErrConflict)
		return true
	})
	n.logf("%s %v", r.Message, attrs)
	mayBeRefused := n.writtenOff || n.writtenOffAsDead && n.badDiskUntil > 0
	if conflict && !mayBeRefused || !conflict && r.Level >= slog.LevelError && n.badDiskUntil == 0 && !n.damaged {
		n.failf("%s: %s %v", n.node.Name(), r.Message, attrs)
	}
	return nil
}
