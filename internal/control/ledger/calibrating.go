package ledger

// This file has the commands that give payloads to blocks and to stage one, and those that hold or hasten a run.

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

// calibrating obeys the commands that open and shut gates.
type calibrating struct {
	*txn
	fills     *fills
	answers   *answers
	history   *history
	menus     *menus
	orders    *orders
	payloads  *payloads
	gates     *gates
	releases  *releases
	leases    *leases
	schedules *schedules
}

// givenTo is where a payload would go.
type givenTo struct {
	userapi.PayloadGiven
	// blocks is those that do not have the payload yet, and can take it.
	blocks ids.Set
	// menu is a stored menu that reads the condition, and others has the payloads that are likely to go with this one.
	menu   string
	others conditions.Sets
}

// place checks a request, and works out which blocks would get its payload.
func (ca *calibrating) place(request userapi.GivePayload) (p givenTo, _ error) {
	if err := conditions.CheckName(request.Name); err != nil {
		return p, rpc.ErrInvalid.With("%v", err)
	}
	number, r, err := ca.answers.findRunOrNext(request.Run)
	if err != nil {
		return p, err
	}
	asked := cmp.Or(request.Blocks, ids.Range{End: model.ToRunsEnd})
	switch {
	case asked.End <= asked.First || asked.First > math.MaxUint32:
		return p, rpc.ErrInvalid.With("no run has the blocks from %d up to %d", asked.First, asked.End)
	case r != nil && r.ended() && asked.First >= max(r.blocks().Len(), 1):
		return p, rpc.ErrInvalid.With("run %d has ended with %d blocks, so it has no block %d", number, r.blocks().Len(), asked.First)
	}
	var have ids.Set
	for _, earlier := range ca.payloads.table.InRun(request.Name, number) {
		if earlier.State == model.Given && earlier.Hash == request.Hash {
			have.Add(earlier.Blocks.Clip(asked))
		}
	}
	tooLate := ca.decidedIn(r, request.Name, asked).Minus(have)
	valid := tooLate.Missing(asked)
	if len(valid) == 0 || r != nil && r.ended() && valid[0].First >= r.blocks().Len() {
		return p, rpc.ErrConflict.With("the payload comes too late, since stage two has begun to decide all those blocks of run %d, and a decision never changes; "+
			"`kestrel conditions list --run %[1]d` shows what they used", number)
	}
	p.PayloadGiven = userapi.PayloadGiven{Name: request.Name, Run: number, Hash: request.Hash, Blocks: valid.Span(), TooLate: tooLate.Len()}
	p.blocks = valid.Minus(have)
	return p, ca.findReader(&p, r, request.Force)
}

// decidedIn returns those of a run's blocks for which a payload of a condition would reach back to a decision.
func (ca *calibrating) decidedIn(r *run, name string, asked ids.Range) (decided ids.Set) {
	if r == nil {
		return nil
	}
	f, end := r.fill, r.fill.count()
	for number := range f.reach { // stage two can be ahead of the blocks whose range is known
		end = max(end, number+1)
	}
	for block := asked.First; block < asked.End && r.First+block < end && f.runOfBlock(r.First+block) == r; block++ {
		if !f.begunInStageTwo(r.First + block) {
			continue
		}
		// A block that has closed without the payload that its menu needs had nothing to judge. A late result may still bring it some.
		rule, _ := conditions.RuleFor(ca.menus.rules[f.decidingMenu(r.First+block)], name)
		if _, settled := ca.payloads.table.At(name, r.Number, block); settled || !rule.ReadIn[1] || r.drained() {
			decided.Add(ids.One(block))
		}
	}
	return decided
}

// findReader chooses the menu with which the farm is to try a payload. That is the menu of the payload's first block if
// it reads the condition, or else the menu in force, or else the newest stored menu that does.
func (ca *calibrating) findReader(p *givenTo, r *run, force bool) error {
	own, parked := conditions.Base(ca.head.Menu), ca.head.Menu
	if r != nil {
		own, parked = r.fill.decidingMenu(r.First+p.Blocks.First), r.fill.parkedUnder(r.First+p.Blocks.First)
	}
	candidates := []string{own, conditions.Base(ca.head.Menu)}
	for _, stored := range slices.Backward(ca.menus.list) {
		candidates = append(candidates, stored.Version)
	}
	at := slices.IndexFunc(candidates, func(menu string) bool {
		_, reads := conditions.RuleFor(ca.menus.rules[menu], p.Name)
		return reads
	})
	if p.Unread = at < 0; p.Unread {
		var names []string
		for _, rule := range ca.menus.rules[own] {
			names = append(names, rule.Name)
		}
		if len(names) > 0 && !force {
			return rpc.ErrNotFound.With("no stored menu reads a condition %q, and the menu of run %d reads: %s. If a coming menu will read it, add --force",
				p.Name, p.Run, strings.Join(names, ", "))
		}
		return nil
	}
	p.menu = candidates[at]
	inStageOne := ca.menus.sets[conditions.ParseVersion(parked).Sets[0]]
	for _, rule := range ca.menus.rules[p.menu] {
		if payload, found := inStageOne.Find(rule.Name); found && rule.ReadIn[0] {
			p.others[0] = append(p.others[0], payload)
		}
		if rule.ReadIn[1] {
			p.others[1] = append(p.others[1], conditions.Payload{Name: rule.Name, Hash: ca.payloads.table.LastGiven(rule.Name, p.Run, p.Blocks.First)})
		}
	}
	return nil
}

// VersionToTry checks a request, and returns the version that the farm must set up before the payload may be given. It is
// empty if there is nothing to try, as it is while the payload is not stored.
func (ca *calibrating) VersionToTry(request userapi.GivePayload, now time.Time) (string, error) {
	ca.now = now
	if err := ca.answers.refuseInDoubt(); err != nil {
		return "", err
	}
	p, err := ca.place(request)
	if err != nil || p.Unread || len(p.blocks) == 0 || ca.releases.checkPayloadSafe(request.Hash) != nil {
		return "", err
	}
	return ca.menus.putSets(p.menu, p.others.With(ca.menus.rules[p.menu], conditions.Payload{Name: p.Name, Hash: p.Hash})), nil
}

// GivePayload makes a stored payload valid for those of the blocks asked for that stage two has not begun to decide. The
// same commit ends the leases that would decide any of those blocks with another payload.
func (ca *calibrating) GivePayload(who string, request userapi.GivePayload, now time.Time) (userapi.PayloadGiven, error) {
	ca.now = now
	p, err := ca.place(request)
	if err != nil {
		return userapi.PayloadGiven{}, err
	} else if len(p.blocks) == 0 {
		return p.PayloadGiven, ca.answers.beginChange()
	}
	if err := cmp.Or(ca.releases.checkPayloadSafe(request.Hash), ca.answers.refuseUnsafeChange()); err != nil {
		return userapi.PayloadGiven{}, err
	}
	ca.answers.confirm()
	var texts []string
	for _, blocks := range p.blocks {
		ca.payloads.set(model.PayloadRange{Name: p.Name, Run: p.Run, Blocks: blocks, State: model.Given, Hash: p.Hash, AddedBy: who})
		texts = append(texts, model.BlocksText(blocks))
	}
	ca.history.record(who, "conditions put", fmt.Sprintf("%s %s for run %d, blocks %s", p.Name, p.Hash, p.Run, strings.Join(texts, ",")))
	ca.gates.changed()
	ca.leases.endOutdated()
	return p.PayloadGiven, nil
}

// WithNewestPayloads returns the version under which a stored menu should come into force now. For each condition that
// stage one reads, it has the payload that was last given for the coming block or for one before it.
func (ca *calibrating) WithNewestPayloads(menu string, now time.Time) string {
	ca.now = now
	run, block := ca.fills.nextNumber(), uint64(0)
	for _, f := range ca.fills.open() {
		run, block = f.place(ca.schedules.dueBlock(f))
	}
	var set conditions.Set
	for _, rule := range ca.menus.rules[conditions.Base(menu)] {
		if hash := ca.payloads.table.LastGiven(rule.Name, run, block); rule.ReadIn[0] && hash != "" {
			set = append(set, conditions.Payload{Name: rule.Name, Hash: hash})
		}
	}
	return ca.menus.putSets(menu, conditions.Sets{set})
}

// PayloadsDue returns the menu in force with its newest payloads, or "" if stage one has been given those already.
func (ca *calibrating) PayloadsDue(now time.Time) string {
	if !ca.answers.commits.Current() {
		return ""
	} else if due := ca.WithNewestPayloads(ca.head.Menu, now); due != ca.head.Menu {
		return due
	}
	return ""
}

// TakePayloads has stage one use a version from a coming block boundary on, if that version is still due. Unlike a switch
// of menu, it ends no move.
func (ca *calibrating) TakePayloads(version string, now time.Time) error {
	if ca.PayloadsDue(now) != version {
		return nil
	}
	if err := ca.schedules.AwaitClock(now); err != nil {
		return err
	}
	if err := ca.answers.announce(commitlog.NoRun); err != nil {
		return err
	}
	ca.head.Menu = version
	ca.saveHead()
	ca.schedules.scheduleMenu()
	ca.history.record("control", "conditions switch", "stage one takes its newest payloads, as menu "+version)
	ca.orders.revise()
	return nil
}

// HoldRun stops or resumes stage two's work on one run. A hold ends the leases on that run, so no event of it is decided
// afterwards. A run that is resumed goes on even while all of stage two is on hold.
func (ca *calibrating) HoldRun(who string, number ids.Run, held bool, now time.Time) error {
	action := "stage2 resume"
	if held {
		action = "stage2 hold"
	}
	return ca.reorder(who, action, number, now, func(order *model.RunOrder, number ids.Run, drained bool) error {
		if held && drained {
			return errNoBacklog(number)
		}
		order.HeldRuns, order.ResumedRuns = withRun(order.HeldRuns, number, held), withRun(order.ResumedRuns, number, !held && ca.head.Held)
		return nil
	})
}

// withRun returns a copy of a sorted list, with or without one run.
func withRun(runs []ids.Run, run ids.Run, listed bool) []ids.Run {
	runs = slices.DeleteFunc(slices.Clone(runs), func(other ids.Run) bool { return other == run })
	if listed {
		runs = append(runs, run)
		slices.Sort(runs)
	}
	return runs
}

// FirstRun has stage two take a run ahead of all others. It replaces any earlier such command, and lifts no hold.
func (ca *calibrating) FirstRun(who string, number ids.Run, now time.Time) error {
	return ca.reorder(who, "stage2 first", number, now, func(order *model.RunOrder, number ids.Run, drained bool) error {
		if drained {
			return errNoBacklog(number)
		}
		order.FirstRun = number
		return nil
	})
}

func errNoBacklog(number ids.Run) error {
	return rpc.ErrConflict.With("run %d has no backlog: all its events are decided, and a decision never changes", number)
}

// reorder obeys a command that changes the order of the runs.
func (ca *calibrating) reorder(who, action string, number ids.Run, now time.Time, change func(_ *model.RunOrder, _ ids.Run, drained bool) error) error {
	ca.now = now
	number, r, err := ca.answers.findRunOrNext(number)
	if err != nil {
		return err
	}
	before, order := ca.gates.order, ca.gates.order
	if err := cmp.Or(change(&order, number, r != nil && r.drained()), ca.answers.beginChange()); err != nil {
		return err
	}
	if order.FirstRun != before.FirstRun || !slices.Equal(order.HeldRuns, before.HeldRuns) || !slices.Equal(order.ResumedRuns, before.ResumedRuns) {
		ca.gates.saveOrder(order)
		ca.history.record(who, action, fmt.Sprint("run ", number))
		ca.leases.endOutdated()
	}
	return nil
}

// endOutdated takes back the leases whose terms no longer hold.
func (ls *leases) endOutdated() {
	for number, held := range ls.byNumber {
		if ls.gates.outdated(held) {
			delete(ls.byNumber, number)
			ls.takeBack(held)
		}
	}
}
