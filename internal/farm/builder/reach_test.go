package builder

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/store/storetest"
	"valmont.example/kestrel/internal/storeclient"
	"valmont.example/kestrel/internal/util/telemetry"
)

// Between fills a builder asks only its own group of stores, which is all of them only on a site with fewer than 24.
func TestACutThatBeginsBetweenFillsIsReported(t *testing.T) {
	t.Run("one of two stores", func(t *testing.T) { cutBetweenFills(t, 2, 1) })
	t.Run("one rack of a large site", func(t *testing.T) { cutBetweenFills(t, 24, 1) })
	t.Run("all of a large site", func(t *testing.T) { cutBetweenFills(t, 24, 0, 1, 2) })
}

// cutBetweenFills stops the stores in some racks, and demands that the builder flags exactly those.
func cutBetweenFills(t *testing.T, count int, racks ...int) {
	stores, env := storetest.Start(t, count), node.Env{Site: &site.Site{Nodes: []site.Node{{Role: site.Readout}}}, Metrics: telemetry.NewSet()}
	config := stores.Config()
	config.Metrics = env.Metrics
	client := storeclient.New(config)
	defer client.Close()
	b := &Builder{Env: env, fetcher: fetch.New(env), writer: client.NewWriter(time.Hour)}
	defer b.writer.Close()
	b.orders.Store(&model.Orders{})
	beatUntil := func(what string, done func() bool) {
		for giveUp := time.Now().Add(10 * time.Second); !done(); time.Sleep(10 * time.Millisecond) {
			if b.Amend(new(nodeapi.Heartbeat)); time.Now().After(giveUp) {
				t.Fatal("never saw", what)
			}
		}
	}
	beatUntil("the stores' first answers", func() bool { return b.writer.BufferBytes() > 0 })
	for i, store := range stores.Nodes {
		if slices.Contains(racks, store.Rack) {
			stores.Stop(i)
		}
	}
	beatUntil("those stores flagged", func() bool {
		p := health.Pulse{Heartbeat: &nodeapi.Heartbeat{Metrics: env.Metrics.Report()}}
		return !slices.ContainsFunc(stores.Nodes, func(store site.Node) bool { return p.Misses(store) != slices.Contains(racks, store.Rack) })
	})
}
