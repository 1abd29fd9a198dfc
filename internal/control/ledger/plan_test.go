package ledger

import (
	"testing"

	"valmont.example/kestrel/internal/proto/api"
)

func TestTheNewestPlanOutlivesLeadersAndComesBackWithItsMenus(t *testing.T) {
	r := newRig(t, 2)
	r.KeepPlan(api.PlanCopy{Term: 2, Edit: 1, Plan: []byte(`"newer"`), Menus: map[string][]byte{"v1": nil}})
	r.elect()
	if kept := r.KeepPlan(api.PlanCopy{Term: 1, Edit: 9, Plan: []byte(`"older"`)}); kept.Term != 2 {
		t.Errorf("an older dispatcher is told of term %d", kept.Term)
	}
	if kept := r.KeepPlan(api.PlanCopy{Term: 3}); string(kept.Plan) != `"newer"` || string(kept.Menus["v1"]) != "name: first" {
		t.Errorf("control has %+v", kept)
	}
}
