package ledger

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

// schedules decides where in the open fill a change of menu or mask begins.
type schedules struct {
	*txn
	fills   *fills
	members *members
	answers *answers
	history *history
	menus   *menus
	orders  *orders

	frontAwaited time.Time // when AwaitFront last began to wait
	refusal      maskRefusal
}

// SwitchMenu puts a stored menu in force, for both stages.
func (sd *schedules) SwitchMenu(who, version string, now time.Time) (model.Menu, error) {
	sd.now = now
	return sd.switchMenu(who, version, nil)
}

func (sd *schedules) switchMenu(who, version string, successors map[string]model.Menu) (model.Menu, error) {
	menu, err := sd.menus.Menu(version)
	if err != nil {
		return menu, err
	} else if menu.InForce && (version == "" || !sd.head.MenuOffered && len(sd.MovedTo(sd.now)) == 0) {
		return menu, sd.answers.beginChange()
	} else if err := sd.answers.announce(commitlog.NoRun); err != nil {
		return model.Menu{}, err
	}
	sd.followMoves(who, conditions.Base(menu.Version), successors)
	sd.head.Menu, sd.head.MenuOffered = menu.Version, false
	sd.saveHead()
	if !menu.InForce {
		sd.scheduleMenu()
	}
	sd.history.record(who, "menu switch", menu.Name+" "+menu.Version)
	sd.orders.revise()
	return sd.menus.withText(menu.Version), nil
}

// OfferMenu puts a stored menu in force only if none is in force yet, so a default can never replace an operator's
// choice.
func (sd *schedules) OfferMenu(who, version string, now time.Time) (model.Menu, error) {
	if sd.head.Menu != "" {
		return sd.menus.Menu("")
	}
	menu, err := sd.SwitchMenu(who, version, now)
	sd.head.MenuOffered = err == nil
	return menu, err
}

// MenuChosen reports whether a menu is in force, and not merely by OfferMenu.
func (sd *schedules) MenuChosen() bool { return sd.head.Menu != "" && !sd.head.MenuOffered }

// SwitchLines replaces the menu from with the menu to, which differs only in the lines that are off. It fails if from
// is no longer in force. successors has, for each menu of MovedTo, its version with the same lines off. failing names
// the algorithm whose failures caused the switch, if any.
func (sd *schedules) SwitchLines(who, from string, to model.Menu, successors map[string]model.Menu, failing, detail string, now time.Time) (model.Menu, error) {
	sd.now = now
	switch conditions.Base(sd.head.Menu) {
	case to.Version:
		return sd.menus.withText(sd.head.Menu), sd.answers.beginChange()
	case from:
	default:
		return model.Menu{}, rpc.ErrConflict.With("menu %s has been replaced meanwhile", from)
	}
	if err := sd.answers.announce(commitlog.NoRun); err != nil {
		return model.Menu{}, err
	}
	if len(to.Off) > 0 {
		to.Failing = sd.menus.get(from).Failing
	}
	if failing != "" && !slices.Contains(to.Failing, failing) {
		to.Failing = append(slices.Clip(to.Failing), failing)
	}
	sd.history.record(who, "lines switch", detail)
	return sd.switchMenu(who, conditions.Rebase(sd.head.Menu, sd.menus.PutMenu(who, to, now).Version), successors)
}

// dueBlock is the first block boundary that an order given now can reach the dispatcher before.
func (sd *schedules) dueBlock(f *fill) uint64 {
	beamTime, menus := sd.dueTime(f), f.schedule().Menus
	if beamTime <= 0 {
		return 0
	}
	return max(uint64(beamTime/f.Block)+1, menus[len(menus)-1].FromBlock)
}

// scheduleMenu makes the open fill change to the menu in force.
func (sd *schedules) scheduleMenu() {
	for _, f := range sd.fills.open() {
		s := f.schedule()
		change := model.MenuChange{FromBlock: sd.dueBlock(f), Menu: sd.head.Menu, Number: s.MenuChanges() + 1}
		sd.beginScheduling(f)
		kept := slices.Clone(s.Menus[s.MenuAt(f.firstOpen):])
		kept = slices.DeleteFunc(kept, func(c model.MenuChange) bool { return c.FromBlock == change.FromBlock })
		f.Schedule.Menus = append(kept, change)
		sd.fills.save(f)
	}
}
