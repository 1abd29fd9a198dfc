package builder

import (
	"context"
	"encoding/json"
	"net"
	"testing"

	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/storeclient"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestControlsOrdersLocateSparesAndStores(t *testing.T) {
	env := node.Env{Site: &site.Site{Nodes: []site.Node{{Role: site.Readout, Host: "listed"}}}, Metrics: telemetry.NewSet()}
	var dialed string
	b := &Builder{Env: env, fetcher: fetch.New(env), stores: storeclient.New(storeclient.Config{
		Dial: func(_ context.Context, store site.Node) (net.Conn, error) {
			dialed = store.Host
			return nil, net.ErrClosed
		},
	})}
	at := func(host string) []site.Node { return []site.Node{{Role: site.Readout, Host: host}} }

	b.Obey(model.Orders{Version: 1, Moved: at("spare"), AllStores: []site.Node{{Role: site.Store, Index: 7, Host: "joined"}}})
	_, _ = b.stores.Sheets(t.Context(), segment.ID{Kind: segment.Buffer, Name: 1, Bytes: 1 << 10}, []string{"store-7"})
	if host := b.fetcher.Address(0).Host; host != "spare" || dialed != "joined" {
		t.Errorf("with no dispatcher, the readout is sought at %q and the store at %q", host, dialed)
	}

	setup, _ := json.Marshal(wire.Setup{Epoch: model.Epoch{Version: 3}, Moved: at("newest")})
	if _, _, err := (&connection{Builder: b}).prepare(t.Context(), setup); err != nil {
		t.Fatal(err)
	}
	if b.Obey(model.Orders{Version: 2, Moved: at("spare")}); b.fetcher.Address(0).Host != "newest" {
		t.Error("older orders overrule the dispatcher")
	}
}
