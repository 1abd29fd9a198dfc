package host

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
)

func under(menu string) func(built) bool {
	return func(b built) bool { return b.Setting.Menu == menu }
}

func TestEventsWaitForABuilderThatCanRunTheirMenuWhileLaterOnesGoOn(t *testing.T) {
	r := newRig(t, 2)
	r.startRun()
	r.run(500 * ms)
	r.builder.cannot = "a"
	r.run(3 * time.Second)
	r.switchMenu("b")
	r.run(4 * time.Second)
	changes := r.ledger.Orders().Open[0].Menus
	boundary := firstID + 1000*changes[len(changes)-1].FromBlock
	if got := r.ids(1, under("b")); len(got) != 1 || got[0].First != boundary || r.ids(1, under("a")).Len() > 1000 {
		t.Errorf("menu b has judged %v, and begins at %d; menu a has judged %v", got, boundary, r.ids(1, under("a")))
	}
	r.builder.cannot = ""
	r.finish(1)
	if got := r.ids(1, under("a")); !slices.Equal(got, ids.Set{{First: firstID, End: boundary}}) {
		t.Errorf("menu a has judged %v, and ends at %d", got, boundary)
	}
}

func TestSwitchingBackFromAMenuThatNoBuilderCanRunRestartsBuilding(t *testing.T) {
	r := newRig(t, 2)
	r.builder.cannot = "b"
	r.startRun()
	r.switchMenu("b")
	r.run(3 * time.Second)
	r.switchMenu("c")
	r.run(3 * time.Second)
	if b, c := r.ids(1, under("b")), r.ids(1, under("c")); len(b) > 0 || c.Len() < 1000 || c[0].First < firstID+3000 {
		t.Errorf("menu b has judged %v, and menu c %v", b, c)
	}
	r.builder.cannot = ""
	r.finish(1)
}

func TestAFarmOfWhichNoNodeCanRunBothMenusSharesThemOut(t *testing.T) {
	r := newRig(t, 2)
	r.startRun()
	r.run(500 * ms)
	r.builder.cannot = "a"
	r.run(time.Second)
	r.switchMenu("b")
	r.run(3 * time.Second)
	n := r.machines[0].Node
	old := n.Join(r.now, "farm-1", 1<<20)
	n.Hinder(old, wire.Obstacles{Menus: []string{"b"}})
	n.Report(r.now, old, wire.Report{Credit: 3})
	var menus []string
	for _, m := range n.Output().Messages {
		if m.To == old && m.Setup == nil {
			menus = append(menus, m.Setting.Menu)
		}
	}
	if !slices.Equal(slices.Compact(menus), []string{"a"}) || len(r.ids(1, under("b"))) == 0 {
		t.Errorf("the builder that lacks menu b got slices of %v, and the other has built %v under it", menus, r.ids(1, under("b")))
	}
	r.builder.cannot = ""
	r.finish(1)
}
