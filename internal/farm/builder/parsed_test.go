package builder

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"testing"

	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestABuilderHoldsOnlySomeMenusOfABacklogInMemory(t *testing.T) {
	const switches = 300
	texts := map[string][]byte{}
	for i := range switches {
		m := menutest.Parse(t, fmt.Sprintf("%scalibration: {toy_gain: %d}", menutest.Text, i+1))
		texts[m.Version] = m.Text
	}
	body, err := json.Marshal(wire.Setup{Menus: texts})
	if err != nil {
		t.Fatal(err)
	}
	env := node.Env{
		Site:        &site.Site{Nodes: []site.Node{{Role: site.Readout, Host: "127.0.0.1"}}},
		Credentials: &credentials.Set{}, Metrics: telemetry.NewSet(), Log: slog.Default(),
	}
	c := &connection{Builder: &Builder{preparer: preparedAtOnce(), Env: env, readouts: env.Site.Nodes, fetcher: fetch.New(env)}}
	s, _, err := c.prepare(t.Context(), body)
	if err != nil {
		t.Fatal(err)
	}
	if len(s.costs()) != switches {
		t.Errorf("it knows the costs of %d menus", len(s.costs()))
	}
	for version, text := range texts {
		if m, err := c.loadMenu(t.Context(), version, text); err != nil || m.Version != version || c.parsed.cache().Len() > mostParsed {
			t.Fatalf("a slice's menu is %v, %v, and %d are held", m, err, c.parsed.cache().Len())
		}
	}
}
