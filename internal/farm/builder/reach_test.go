package builder

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/store/storetest"
	"valmont.example/kestrel/internal/storeclient"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestACutThatBeginsBetweenFillsIsReported(t *testing.T) {
	stores, env := storetest.Start(t, 2), node.Env{Site: &site.Site{Nodes: []site.Node{{Role: site.Readout}}}, Metrics: telemetry.NewSet()}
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
	beatUntil("both stores' first answers", func() bool { return b.writer.BufferBytes() > 0 })
	stores.Stop(1)
	beatUntil("the store flagged", func() bool { return env.Metrics.Report().Gauges[model.StoreUnreached+"/store-1"] > 0 })
}
