package steering

import (
	"fmt"
	"time"

	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/proto/model"
)

// runsAhead lists the runs that a change of menu given now would reach.
func (sd *Schedules) runsAhead() (runs []*timeline.Run) {
	for _, f := range sd.fills.Open() {
		for _, r := range f.Runs {
			if r.Next == nil || r.Next.Marked > sd.DueBlock(f) {
				runs = append(runs, r)
			}
		}
	}
	return runs
}

// MovedTo lists the menus that are to decide, in stage two, what the menu in force has yet to park.
func (sd *Schedules) MovedTo(now time.Time) (versions []string) {
	sd.Now = now
	for _, r := range sd.runsAhead() {
		if to := r.OwnMoves().Lasting(conditions.Base(sd.Head.Menu)); to != "" {
			versions = append(versions, to)
		}
	}
	return versions
}

// followMoves says what decides the events of a menu that is about to be put in force. If the menu that it replaces is
// moved to one of the keys of successors, that is the key's value. Otherwise it is the menu itself.
func (sd *Schedules) followMoves(who, version string, successors map[string]model.Menu) {
	for _, r := range sd.runsAhead() {
		changed, block := r.OwnMoves().Clone(), sd.DueBlock(r.OwnFill)
		detail := fmt.Sprintf("run %d: ends for the coming blocks of %s", r.Number, version)
		if to, follows := successors[changed.Lasting(conditions.Base(sd.Head.Menu))]; follows {
			sd.menus.PutMenu(who, to, sd.Now)
			changed.Moves[version], detail = to.Version, fmt.Sprintf("run %d from %s to %s", r.Number, version, to.Version)
			delete(changed.MoveEnds, version)
			changed.End(to.Version, block) // its suspects
		} else {
			changed.End(version, block)
		}
		if !changed.Equal(r.OwnMoves()) {
			sd.fills.SaveMoves(r, changed)
			sd.history.Record(who, "stage2 move", detail)
		}
	}
}
