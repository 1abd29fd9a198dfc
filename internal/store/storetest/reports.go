package storetest

import (
	"context"
	"time"

	"valmont.example/kestrel/internal/mirror/mirrortest"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/store"
	"valmont.example/kestrel/internal/store/syncstate"
	"valmont.example/kestrel/internal/util/pace"
)

// Report stands in for a store towards a real ledger, until ctx ends. It keeps a mirror
// in memory, and claims to have whatever the sync state is told of.
func Report(ctx context.Context, to store.Ledger, n site.Node, files *syncstate.State) {
	replica := new(mirrortest.Memory).Open()
	for pace.Sleep(ctx, 10*time.Millisecond) {
		request := files.Request()
		request.Node, request.Mirror = n, replica.Report()
		if orders, err := to.StoreSync(ctx, request); err == nil {
			files.Apply(request, orders)
			_ = replica.Apply(orders.Mirror) // memory takes every write
		}
	}
}
