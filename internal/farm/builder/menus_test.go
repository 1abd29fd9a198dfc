package builder

import (
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"testing"
	"time"

	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/transport/link"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestAMenuThatASetupOnlyNamesIsFetchedFromAReadout(t *testing.T) {
	m, key := menutest.Parse(t, menutest.Text), make([]byte, 32)
	listener, err := link.Listen("127.0.0.1:0", key)
	if err != nil {
		t.Fatal(err)
	}
	go wire.Serve(t.Context(), listener, site.Node{Role: site.Readout}, slog.Default(), map[wire.Purpose]wire.Handler{
		wire.ForMenus: func(_ context.Context, conn *link.Socket, in *wire.Reader, _ wire.Hello) error {
			if version, err := wire.ReadJSON[string](in, wire.KindMenu); version != m.Version {
				return err
			}
			return wire.Send(conn, wire.JSON(wire.KindMenu, m.Text), time.Minute)
		},
	})
	env := node.Env{
		Site: &site.Site{Nodes: []site.Node{{Role: site.Readout, Host: "127.0.0.1", Port: listener.Addr().(*net.TCPAddr).Port}}},
		Node: site.Node{Role: site.Farm, Host: "127.0.0.1"}, Credentials: &credentials.Set{DataKey: key}, Metrics: telemetry.NewSet(), Log: slog.Default(),
	}
	body, err := json.Marshal(wire.Setup{Menus: map[string][]byte{m.Version: {}}})
	if err != nil {
		t.Fatal(err)
	}
	c := &connection{Builder: &Builder{preparer: preparedAtOnce(), Env: env, readouts: env.Site.Nodes, fetcher: fetch.New(env)}}
	if s, refused, err := c.prepare(t.Context(), body); err != nil || len(refused) > 0 || s.menus[m.Version] == nil {
		t.Errorf("the setup gave %v, refused %v", err, refused)
	}
}
