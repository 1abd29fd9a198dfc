package archivetest

import (
	"bytes"
	"testing"

	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/reco"
)

// Turbo is the keys with which TakeKeeping makes the stream muons keep tables and boards, and save some events whole.
const Turbo = ", keep: {tables: [dimuons, muons], boards: 22-23}, whole_one_in: 4"

// TakeKeeping is a run of Scenario in which the stream muons has more keys. Each text is for one menu, which judges two blocks.
func TakeKeeping(t testing.TB, keys ...string) *Run {
	t.Helper()
	var menus []*menu.Menu
	for _, more := range keys {
		text := bytes.Replace(reco.ReferenceMenu(0, true), []byte("muons: {priority: protected"), []byte("muons: {priority: protected"+more), 1)
		m, err := menu.Parse("reference", bytes.Replace(text, []byte("stream: jets"), []byte("stream: [jets, muons]"), 1))
		if err != nil {
			t.Fatal(err)
		}
		menus = append(menus, m)
	}
	run, err := TakeUnder(Scenario(), menus, func(block int) int { return min(block, 1) })
	if err != nil {
		t.Fatal(err)
	}
	return run
}
