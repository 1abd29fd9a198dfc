package ledger

import (
	"testing"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

func TestAFillsFirstRunHasTheMenuOfItsFirstBlock(t *testing.T) {
	r := newRig(t, 1)
	r.PutMenu("op", model.Menu{Version: "v2"}, r.clock)
	r.report(nodeapi.BlockReport{Total: 1, Blocks: []model.BlockCut{{End: blockIDs, Menu: "v2"}}})
	for range 2 {
		if menu := r.Runs()[0].Menu; menu != "v2" {
			t.Errorf("the run is listed with the menu %s", menu)
		}
		r.elect()
	}
}

func TestResultsOfAMoveThatWasTakenBackShowNoLateMenu(t *testing.T) {
	r := newRig(t, 1)
	r.fills.Get(1).Schedule.Menus = []model.MenuChange{{Menu: "v1"}, {FromBlock: 1, Menu: "v2"}}
	r.MoveBacklog("op", 1, []string{"v1", "v2"}, "v1", r.clock)
	r.MoveBacklog("op", 1, []string{"v1", "v2"}, "v2", r.clock)
	r.elect()
	f := r.fills.Get(1)
	if f.NoteMenu(4, "v1") {
		t.Errorf("the late menus are %+v", f.LateMenus)
	}
}
