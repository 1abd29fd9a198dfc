package control

import (
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/trigger"
)

// This leader has no ledger, so it would panic if it went for a menu's text.
func TestStoredMenusAreNotParsedToLearnTheirAlgorithms(t *testing.T) {
	var l leader
	recorded := toStore(&menu.Menu{Version: "new", Algorithms: []trigger.Spec{{Name: "muons", Version: 1}}})
	l.algorithms.unrecorded.Store("old", recorded.Algorithms)
	for _, stored := range []model.Menu{recorded, {Version: "old"}} {
		if !l.usesAny(stored, map[string]int{"jets": 1, "muons": 1}) || l.usesAny(stored, map[string]int{"jets": 1, "muons": 2}) {
			t.Errorf("menu %s is taken to have other algorithms than version 1 of muons", stored.Version)
		}
	}
}
