package builder

// A builder keeps a connection open to each of the first nodes in line, on which that node can summon it. A successor then
// needs no handshake with thousands of farm nodes before it learns what they are building.

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/util/pace"
)

// standByEvery is the least time between two connections to one of those nodes. Up to as much again is added at random.
const standByEvery = 500 * time.Millisecond

// standBy keeps a connection to each of those nodes, until ctx ends.
func (b *Builder) standBy(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	var hosts sync.Map // those that have a connection, or are being dialled
	for pace.Sleep(ctx, standByEvery+rand.N(standByEvery)) {
		for _, host := range b.hosts() {
			if _, has := hosts.LoadOrStore(host, true); !has {
				running.Go(func() {
					defer hosts.Delete(host)
					b.awaitSummons(ctx, host)
				})
			}
		}
	}
}

// hosts lists the nodes to stand by for.
func (b *Builder) hosts() []site.Node {
	orders := b.orders.Load()
	if orders == nil {
		return nil
	}
	watchers := orders.Watchers(b.readouts)
	if b.SiteVersion() < siteversion.Fourth { // the readouts of site version 3 take no such connection
		return slices.DeleteFunc(slices.Clone(watchers), func(n site.Node) bool { return n.Role == site.Readout })
	}
	return watchers
}

// awaitSummons connects to a host, and works for it if it calls. A node that has lost its place in line hangs up.
func (b *Builder) awaitSummons(ctx context.Context, host site.Node) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	if conn, err := b.Dial(ctx, host, wire.Hello{Purpose: wire.ForStandby}); err == nil {
		_ = b.ServeSummons(ctx, conn, wire.NewReader(conn), wire.Hello{}) // the next round dials again
	}
}
