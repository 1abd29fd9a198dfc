package builder

import (
	"encoding/json"
	"log/slog"
	"testing"

	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/site"
)

func TestAMenuIsNotRefusedBecauseItsCheckCouldNotBeMade(t *testing.T) {
	m, err := menutest.Parse(t, menutest.Text).WithFingerprints("control", map[string]string{"toy_sum": "0123456789abcdef"})
	if err != nil {
		t.Fatal(err)
	}
	if err := judge.Check(t.Context(), m); err == nil { // these tests can start no judging process
		t.Fatal("the check was made")
	}
	b := &Builder{Env: node.Env{Log: slog.New(slog.DiscardHandler)}, fetcher: new(fetch.Fetcher), readouts: []site.Node{{Boards: menutest.Boards}}}
	body, _ := json.Marshal(wire.Setup{Menus: map[string][]byte{m.Version: m.Text}})
	if s, refused, err := (&connection{Builder: b}).prepare(t.Context(), body); err != nil || len(refused) > 0 || s.menus[m.Version] == nil {
		t.Errorf("it refuses %v: %v", refused, err)
	}
}
