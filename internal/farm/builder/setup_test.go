package builder

import (
	"encoding/json"
	"testing"

	"valmont.example/kestrel/internal/farm/fetch"
	"valmont.example/kestrel/internal/proto/wire"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

func TestANewConnectionDoesNotReadItsMenusAgain(t *testing.T) {
	m, b := menutest.Parse(t, menutest.Text), &Builder{fetcher: new(fetch.Fetcher)}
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
