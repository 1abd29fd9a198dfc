package builder

import (
	"context"
	"encoding/json"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/site"
)

func TestARunIsBuiltWithItsOwnCabling(t *testing.T) {
	today := []site.Node{{Boards: 24}, {Index: 1, FirstBoard: 24, Boards: 24}}
	got, err := cabled(today, []int{31, 29})
	if err != nil || !slices.Equal(got, []site.Node{{Boards: 31}, {Index: 1, FirstBoard: 31, Boards: 29}}) || today[0].Boards != 24 {
		t.Errorf("%v, %v", got, err)
	}
	if _, err := cabled(today, []int{20, 20, 20}); err == nil {
		t.Error("a run of three readouts was built from two")
	}
}

func TestANewConnectionDoesNotReadItsMenusAgain(t *testing.T) {
	m, b := menutest.Parse(t, menutest.Text), &Builder{preparer: preparedAtOnce(), fetcher: new(fetch.Fetcher), readouts: []site.Node{{Boards: menutest.Boards}}}
	body, err := json.Marshal(wire.Setup{Menus: map[string][]byte{m.Version: m.Text}})
	if err != nil {
		t.Fatal(err)
	}
	var setups [2]*setup
	for i := range setups {
		if setups[i], _, err = (&connection{Builder: b}).prepare(t.Context(), body); err != nil || setups[i] == nil {
			t.Fatalf("the setup is refused: %v", err)
		}
	}
	if first := setups[0].menus[m.Version]; first == nil || first != setups[1].menus[m.Version] {
		t.Error("the menu was read twice")
	}
}

// prepare reads a setup and its menus, and lists those that this node cannot run.
func (c *connection) prepare(ctx context.Context, body []byte) (s *setup, refused []string, err error) {
	if s, err = c.decode(body); err != nil {
		return nil, nil, err
	}
	return c.readMenus(ctx, s)
}
