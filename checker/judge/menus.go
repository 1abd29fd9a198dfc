package judge

import (
	"slices"
	"time"

	"valmont.example/kestrel-checker/record"
)

// menuNotice is how far ahead of a confirmed switch the boundary may lie at which it begins, besides one block.
const menuNotice = 2 * time.Second

// checkMenus wants each menu to begin at a boundary after its command, and soon unless the history says that it was
// late. No older menu may come back. A menu to which a backlog was moved may decide only that run's events.
func (j *judge) checkMenus() {
	newest := 0
	for _, d := range j.decisions {
		menu, known := j.menus[d.Menu]
		if d.Decision == "dead_time" || d.Decision == "undecided" {
			continue
		} else if !known {
			j.broke(OneMenu, "nobody gave the menu of %+v", d)
			continue
		}
		m := j.Menus[menu.Number]
		if m.Moved != 0 {
			if j.Tested["moved"] += int(d.Last + 1 - d.First); m.Refused || !j.inRun(m.Moved, d.First) {
				j.broke(OneMenu, "%+v has the menu of a move that was refused (%t), or was for run %d alone", d, m.Refused, m.Moved)
			}
			continue
		}
		if m.Number > 0 && j.began(d.Block).Before(m.Given) {
			j.broke(OneMenu, "%+v is in a block that began before that menu was given, at %v", d, m.Given.Sub(j.Start))
		}
		newest = max(newest, m.Number)
		for _, later := range j.Menus[m.Number+1:] {
			overdue := !later.Done.IsZero() && later.Done.Add(menuNotice+j.Beam.Block).Before(j.began(d.Block))
			if later.Moved == 0 && (overdue || later.Number == newest) && !j.wasLate(later, d.Block) {
				j.broke(OneMenu, "%+v has menu %d, though menu %d was confirmed at %v and menu %d had begun", d, m.Number, later.Number, later.Done.Sub(j.Start), newest)
			}
		}
	}
	j.Tested["menu_switches"], j.Tested["menus_late"] = newest, len(j.Delays)
}

// wasLate reports whether the history says that a menu, or one that overtook it, was sure to hold only after a block.
func (j *judge) wasLate(m record.Menu, block int) bool {
	return slices.ContainsFunc(j.Delays, func(late record.Delay) bool {
		i := slices.IndexFunc(j.Runs(), func(r record.Run) bool { return r.Run == late.Run })
		return i >= 0 && j.menus[late.Menu].Number >= m.Number && block < int(time.Duration(j.Runs()[i].OffsetNs)/j.Beam.Block)+late.Block
	})
}

func (j *judge) inRun(number uint32, id uint64) bool {
	blocks := j.blocksOf(number)
	return len(blocks) > 0 && id >= blocks[0].First && id < blocks[len(blocks)-1].End()
}

// checkMoved wants a move to hold for the events of its run that came after it.
func (j *judge) checkMoved(id uint64, d record.Decision) {
	for _, m := range j.Menus[j.menus[d.Menu].Number+1:] {
		if j.inRun(m.Moved, id) && !m.Done.IsZero() && m.Done.Before(j.timeOf(id)) {
			j.broke(OneMenu, "event %d came after the move to %s, and got %+v", id, m.Version, d)
		}
	}
}
