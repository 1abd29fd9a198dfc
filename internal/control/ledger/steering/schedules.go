package steering

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/roster"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

// Schedules decides where in the open fill a change of menu or mask begins.
type Schedules struct {
	*persist.Txn
	fills   *timeline.Fills
	members *roster.Members
	answers *bulletin.Answers
	history *bulletin.History
	menus   *bulletin.Menus
	orders  *bulletin.Orders

	frontAwaited time.Time // when AwaitFront last began to wait
	refusal      maskRefusal
}

func NewSchedules(tx *persist.Txn, fills *timeline.Fills, members *roster.Members, answers *bulletin.Answers, history *bulletin.History, menus *bulletin.Menus, orders *bulletin.Orders) *Schedules {
	return &Schedules{Txn: tx, fills: fills, members: members, answers: answers, history: history, menus: menus, orders: orders}
}

// SwitchMenu puts a stored menu in force, for both stages.
func (sd *Schedules) SwitchMenu(who, version string, now time.Time) (model.Menu, error) {
	sd.Now = now
	return sd.switchMenu(who, version, nil)
}

func (sd *Schedules) switchMenu(who, version string, successors map[string]model.Menu) (model.Menu, error) {
	menu, err := sd.menus.Menu(version)
	if err != nil {
		return menu, err
	} else if menu.InForce && (version == "" || !sd.Head.MenuOffered && len(sd.MovedTo(sd.Now)) == 0) {
		return menu, sd.answers.BeginChange()
	} else if err := sd.answers.Announce(commitlog.NoRun); err != nil {
		return model.Menu{}, err
	}
	sd.followMoves(who, conditions.Base(menu.Version), successors)
	sd.Head.Menu, sd.Head.MenuOffered = menu.Version, false
	sd.SaveHead()
	if !menu.InForce {
		sd.scheduleMenu()
	}
	sd.history.Record(who, "menu switch", menu.Name+" "+menu.Version)
	sd.orders.Revise()
	return sd.menus.WithText(menu.Version), nil
}

// OfferMenu puts a stored menu in force only if none is in force yet, so a default can never replace an operator's
// choice.
func (sd *Schedules) OfferMenu(who, version string, now time.Time) (model.Menu, error) {
	if sd.Head.Menu != "" {
		return sd.menus.Menu("")
	}
	menu, err := sd.SwitchMenu(who, version, now)
	sd.Head.MenuOffered = err == nil
	return menu, err
}

// MenuChosen reports whether a menu is in force, and not merely by OfferMenu.
func (sd *Schedules) MenuChosen() bool { return sd.Head.Menu != "" && !sd.Head.MenuOffered }

// SwitchLines replaces the menu from with the menu to, which differs only in the lines that are off. It fails if from
// is no longer in force. successors has, for each menu of MovedTo, its version with the same lines off. failing names
// the algorithm whose failures caused the switch, if any.
func (sd *Schedules) SwitchLines(who, from string, to model.Menu, successors map[string]model.Menu, failing, detail string, now time.Time) (model.Menu, error) {
	sd.Now = now
	switch conditions.Base(sd.Head.Menu) {
	case to.Version:
		return sd.menus.WithText(sd.Head.Menu), sd.answers.BeginChange()
	case from:
	default:
		return model.Menu{}, rpc.ErrConflict.With("menu %s has been replaced meanwhile", from)
	}
	if err := sd.answers.Announce(commitlog.NoRun); err != nil {
		return model.Menu{}, err
	}
	if len(to.Off) > 0 {
		to.Failing = sd.menus.Get(from).Failing
	}
	if failing != "" && !slices.Contains(to.Failing, failing) {
		to.Failing = append(slices.Clip(to.Failing), failing)
	}
	sd.history.Record(who, "lines switch", detail)
	return sd.switchMenu(who, conditions.Rebase(sd.Head.Menu, sd.menus.PutMenu(who, to, now).Version), successors)
}

// DueBlock is the first block boundary that an order given now can reach the dispatcher before.
func (sd *Schedules) DueBlock(f *timeline.Fill) uint64 {
	beamTime, menus := sd.dueTime(f), f.FullSchedule().Menus
	if beamTime <= 0 {
		return 0
	}
	return max(uint64(beamTime/f.Block)+1, menus[len(menus)-1].FromBlock)
}

// scheduleMenu makes the open fill change to the menu in force.
func (sd *Schedules) scheduleMenu() {
	for _, f := range sd.fills.Open() {
		s := f.FullSchedule()
		change := model.MenuChange{FromBlock: sd.DueBlock(f), Menu: sd.Head.Menu, Number: s.MenuChanges() + 1}
		sd.beginScheduling(f)
		f.Schedule.Menus = append(slices.Clone(f.MenusNotOver()), change)
		sd.fills.Save(f)
	}
}
