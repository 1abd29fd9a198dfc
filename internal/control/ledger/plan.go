package ledger

import (
	"cmp"

	"valmont.example/kestrel/internal/proto/api"
)

// KeepPlan stores a dispatcher's plan unless it has a newer one, as api.Client.KeepPlan describes.
func (l *Ledger) KeepPlan(offered api.PlanCopy) api.PlanCopy {
	kept := &l.head.Plan
	if offered.Plan == nil {
		whole := *kept
		whole.Menus = map[string][]byte{}
		for version := range kept.Menus {
			whole.Menus[version] = l.menu(version).Text
		}
		for _, r := range l.runs {
			if r.Ended {
				whole.Ended = r.Number
			}
		}
		return whole
	}
	if cmp.Or(cmp.Compare(offered.Term, kept.Term), cmp.Compare(offered.Edit, kept.Edit)) > 0 {
		*kept = offered
		l.saveHead()
	}
	return api.PlanCopy{Term: kept.Term, Edit: kept.Edit}
}
