package readout

import (
	"os"
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/readout/follower"
)

func TestAReadoutKeepsEachMenuWhileItsOrdersNameIt(t *testing.T) {
	dir := t.TempDir()
	obey := func(carried string, named ...string) {
		orders := model.Orders{Menu: carried, Menus: map[string]model.MenuText{carried: {Text: []byte("name: " + carried)}}, Open: make([]model.OpenFill, 1)}
		for _, version := range named {
			orders.Open[0].Menus = append(orders.Open[0].Menus, model.MenuChange{Menu: version})
		}
		if err := saveState(dir, follower.State{Orders: orders}); err != nil {
			t.Fatal(err)
		}
	}
	obey("a", "a")
	obey("b", "a", "b")
	obey("c", "a", "b", "c")
	obey("d", "b", "c", "d")
	if err := os.Truncate(menuPath(dir, "c"), 35); err != nil {
		t.Fatal(err)
	}
	for version, want := range map[string]string{"a": "", "b": "name: b", "c": "", "d": "name: d", "../state": ""} {
		if got := string(shelvedMenu(dir, version)); got != want {
			t.Errorf("menu %s is %q, want %q", version, got, want)
		}
	}
}
