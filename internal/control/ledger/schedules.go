package ledger

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

// schedules fixes where in the open runs a change of menu or mask begins.
type schedules struct {
	*txn
	runs    *runs
	members *members
	answers *answers
	history *history
	menus   *menus
	orders  *orders
}

// SwitchMenu puts a stored menu in force.
func (sd *schedules) SwitchMenu(who, version string, now time.Time) (api.Menu, error) {
	sd.now = now
	menu, err := sd.menus.Menu(version)
	if err != nil {
		return menu, err
	} else if menu.InForce {
		return menu, sd.answers.beginChange()
	} else if err := sd.answers.announce(noRun); err != nil {
		return api.Menu{}, err
	}
	sd.head.Menu = menu.Version
	sd.saveHead()
	sd.scheduleMenu()
	sd.history.record(who, "menu switch", menu.Name+" "+menu.Version)
	sd.orders.revise()
	return sd.menus.get(menu.Version), nil
}

// SwitchLines puts in force a menu that is from with other lines off, unless from is no
// longer in force. failing is the algorithm that is the cause, if one is.
func (sd *schedules) SwitchLines(who, from string, to api.Menu, failing, detail string, now time.Time) (api.Menu, error) {
	sd.now = now
	switch sd.head.Menu {
	case to.Version:
		return sd.menus.get(to.Version), sd.answers.beginChange()
	case from:
	default:
		return api.Menu{}, api.ErrConflict.With("menu %s has been replaced meanwhile", from)
	}
	if err := sd.answers.announce(noRun); err != nil {
		return api.Menu{}, err
	}
	if len(to.Off) > 0 {
		to.Failing = sd.menus.get(from).Failing
	}
	if failing != "" && !slices.Contains(to.Failing, failing) {
		to.Failing = append(slices.Clip(to.Failing), failing)
	}
	sd.history.record(who, "lines switch", detail)
	return sd.SwitchMenu(who, sd.menus.PutMenu(who, to, now).Version, now)
}

// scheduleMenu has the open runs change to the menu in force, at the first boundary of which the dispatcher will hear in time.
func (sd *schedules) scheduleMenu() {
	for _, r := range sd.runs.open() {
		change, s := api.MenuChange{Menu: sd.head.Menu}, r.schedule()
		if beamTime, _ := sd.runs.ahead(r, sd.members.notice()); beamTime > 0 {
			change.FromBlock = max(uint64(beamTime/r.Block)+1, s.Menus[len(s.Menus)-1].FromBlock)
		}
		kept := slices.Clone(s.Menus[s.MenuAt(r.firstOpen):])
		kept = slices.DeleteFunc(kept, func(c api.MenuChange) bool { return c.FromBlock == change.FromBlock })
		r.Schedule.Menus = append(kept, change)
		sd.runs.save(r)
	}
}
