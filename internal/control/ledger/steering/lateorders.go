package steering

import (
	"slices"

	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/siteversion"
)

// beginScheduling remembers a fill's schedule before a change that has just been announced.
func (sd *Schedules) beginScheduling(f *timeline.Fill) {
	pending := slices.DeleteFunc(slices.Clone(sd.Head.Unconfirmed), func(c persist.UnconfirmedChange) bool { return !sd.orders.Commits.Unannounced(c.Seq) })
	sd.Head.Unconfirmed = append(pending, persist.UnconfirmedChange{Seq: sd.orders.Commits.Next(), Term: sd.Head.Term, Fill: f.Number, Before: f.FullSchedule()})
	sd.SaveHead()
}

// NoteLate postpones, in the orders, the changes that the dispatcher got late. A successor then does not apply them to
// events that lie among those which were built without them. Users never see this, since only decisions are the record.
func (sd *Schedules) NoteLate(f *timeline.Fill, report nodeapi.BlockReport) {
	late := report.Late
	if f.Ended || len(late.Menus)+len(late.Masks) == 0 {
		return
	}
	// A later dispatcher knows only where it began a change itself, and an earlier one may have begun it in a closed block.
	if f.FirstOpen > 0 {
		late.Masks, late.Menus = bulletin.DueFrom(late.Masks, f.ClosedBelow()), bulletin.DueFrom(late.Menus, f.Marked(f.FirstOpen-1)+1)
	}
	menus, masks := slices.Clone(f.Schedule.Menus), slices.Clone(f.Schedule.Masks)
	for i := 1; i < len(menus); i++ {
		due := menus[i].Due()
		if due == 0 && sd.SiteVersion() < siteversion.Fourth { // its place is then left to the readouts
			continue
		}
		if began := max(bulletin.BeganAt(late.Menus, menus[i].Number, menus[i].FromBlock), menus[i-1].FromBlock); began > menus[i].FromBlock {
			menus[i].DueBlock, menus[i].DueAtStart, menus[i].FromBlock = due, due == 0, began
		}
	}
	var earliest uint64
	for i, change := range masks {
		if earliest = max(earliest, bulletin.BeganAt(late.Masks, i, change.Begins())); earliest > change.Begins() {
			masks[i].NotBefore = earliest
		}
	}
	if !slices.Equal(menus, f.Schedule.Menus) || !slices.Equal(masks, f.Schedule.Masks) {
		f.Schedule = model.Schedule{Menus: menus, Masks: masks}
		sd.fills.Save(f)
		sd.orders.Revise()
	}
}
