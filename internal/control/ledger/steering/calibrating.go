package steering

// This file has the commands that give payloads to blocks and to stage one, and those that hold or hasten a run.

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"valmont.example/kestrel/internal/control/commitlog"
	"valmont.example/kestrel/internal/control/ledger/bulletin"
	"valmont.example/kestrel/internal/control/ledger/catalog"
	"valmont.example/kestrel/internal/control/ledger/custody"
	"valmont.example/kestrel/internal/control/ledger/gating"
	"valmont.example/kestrel/internal/control/ledger/persist"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

// Calibrating obeys the commands that open and shut gates.
type Calibrating struct {
	*persist.Txn
	fills     *timeline.Fills
	answers   *bulletin.Answers
	history   *bulletin.History
	menus     *bulletin.Menus
	orders    *bulletin.Orders
	payloads  *gating.Payloads
	gates     *gating.Gates
	releases  *catalog.Releases
	leases    *custody.Leases
	schedules *Schedules
}

func NewCalibrating(
	tx *persist.Txn, fills *timeline.Fills, answers *bulletin.Answers, history *bulletin.History, menus *bulletin.Menus, orders *bulletin.Orders, payloads *gating.Payloads,
	gates *gating.Gates, releases *catalog.Releases, leases *custody.Leases, schedules *Schedules,
) *Calibrating {
	return &Calibrating{
		Txn: tx, fills: fills, answers: answers, history: history, menus: menus, orders: orders, payloads: payloads, gates: gates,
		releases: releases, leases: leases, schedules: schedules,
	}
}

// givenTo is where a payload would go.
type givenTo struct {
	userapi.PayloadGiven
	run *timeline.Run // nil if it has yet to begin
	// blocks is those that do not have the payload yet, and can take it. tooLate is those that cannot.
	blocks, tooLate ids.Set
}

// placeAll is place for each of a request's payloads. They go to a block together or not at all, since they may depend on
// each other.
func (ca *Calibrating) placeAll(request userapi.GivePayload) (all []givenTo, _ error) {
	var tooLate ids.Set
	for range 2 { // the first round finds the blocks for which any of them is too late
		all = nil
		for _, payload := range request.Payloads() {
			if slices.ContainsFunc(all, func(p givenTo) bool { return p.Name == payload.Name }) {
				return nil, rpc.ErrInvalid.With("condition %s is named twice", payload.Name)
			}
			one := request
			one.Name, one.Hash = payload.Name, payload.Hash
			p, err := ca.place(one, tooLate)
			if err != nil {
				return nil, err
			}
			all = append(all, p)
			tooLate.AddSet(p.tooLate)
		}
	}
	return all, nil
}

// isRepeat reports whether all the blocks have their payloads already.
func isRepeat(all []givenTo) bool {
	return !slices.ContainsFunc(all, func(p givenTo) bool { return len(p.blocks) > 0 })
}

// checkSafe fails unless all the payloads are on two racks.
func (ca *Calibrating) checkSafe(all []givenTo) (err error) {
	for _, p := range all {
		err = cmp.Or(err, ca.releases.CheckPayloadSafe(p.Hash))
	}
	return err
}

// place checks a request, and works out which blocks would get its payload. Those in barred do not.
func (ca *Calibrating) place(request userapi.GivePayload, barred ids.Set) (p givenTo, _ error) {
	if err := conditions.CheckName(request.Name); err != nil {
		return p, rpc.ErrInvalid.With("%v", err)
	}
	number, r, err := ca.answers.FindRunOrNext(request.Run)
	if err != nil {
		return p, err
	}
	asked := cmp.Or(request.Blocks, ids.Range{End: model.ToRunsEnd})
	if asked.End >= model.ToRunsEndInAPI {
		asked.End = model.ToRunsEnd
	}
	switch {
	case asked.End <= asked.First || asked.First > math.MaxUint32:
		return p, rpc.ErrInvalid.With("no run has the blocks from %d up to %d", asked.First, asked.End)
	case r != nil && r.Ended() && asked.First >= max(r.Blocks().Len(), 1):
		return p, rpc.ErrInvalid.With("run %d has ended with %d blocks, so it has no block %d", number, r.Blocks().Len(), asked.First)
	}
	var have ids.Set
	for _, earlier := range ca.payloads.Table.InRun(request.Name, number) {
		if earlier.State == model.Given && earlier.Hash == request.Hash {
			have.Add(earlier.Blocks.Clip(asked))
		}
	}
	tooLate := ca.decidedIn(r, request.Name, asked).Minus(have)
	tooLate.AddSet(barred)
	valid := tooLate.Missing(asked)
	if len(valid) == 0 || r != nil && r.Ended() && valid[0].First >= r.Blocks().Len() {
		return p, rpc.ErrConflict.With("the payload comes too late, since all those blocks of run %d are being decided without it, and a decision never changes; "+
			"`kestrel conditions list --run %[1]d` shows what they used", number)
	}
	p.PayloadGiven = userapi.PayloadGiven{Name: request.Name, Run: number, Hash: request.Hash, Blocks: valid.Span(), TooLate: tooLate.Len()}
	p.run, p.blocks, p.tooLate = r, valid.Minus(have), tooLate
	if err := gating.RefuseHeldPayload(r, p.blocks); err != nil {
		return p, err
	}
	p.Unread = len(ca.readers(p)) == 0
	if names := ca.conditionsAt(p.first()); p.Unread && len(names) > 0 && !request.Force {
		return p, rpc.ErrNotFound.With("no stored menu reads a condition %q, and the menu of run %d reads: %s. If a coming menu will read it, add --force",
			p.Name, p.Run, strings.Join(names, ", "))
	}
	return p, nil
}

// decidedIn returns those of a run's blocks for which a payload of a condition would reach back to a decision.
func (ca *Calibrating) decidedIn(r *timeline.Run, name string, asked ids.Range) (decided ids.Set) {
	if r == nil {
		return nil
	}
	f, end, drained := r.OwnFill, r.OwnFill.Reached(), r.Drained()
	for block := asked.First; block < asked.End && r.First+block < end && f.RunOfBlock(r.First+block) == r; block++ {
		rule, _ := conditions.RuleFor(ca.menus.Rules[f.DecidingMenu(r.First+block)], name)
		_, recorded := ca.payloads.Table.At(name, r.Number, block)
		// A block that has closed without the payload that its menu needs had nothing to judge. A late result may still bring it some.
		onlyInStageOne := rule.ReadIn[0] && !rule.ReadIn[1] // which has judged every block that is taken
		if drained || onlyInStageOne || !rule.ReadIn[1] && !f.Takes(r.First+block) || (recorded || !rule.ReadIn[1]) && f.DecidedInStageTwo(r.First+block) {
			decided.Add(ids.One(block))
		}
	}
	return decided
}

// GivePayload makes stored payloads valid for those of the blocks asked for that stage two has not begun to decide. The
// same commit ends the leases that would decide any block with another payload than it now has.
func (ca *Calibrating) GivePayload(who string, request userapi.GivePayload, now time.Time) (userapi.PayloadGiven, error) {
	ca.Now = now
	all, err := ca.placeAll(request)
	if err != nil {
		return userapi.PayloadGiven{}, err
	}
	given := all[0].PayloadGiven
	given.Blocks.End, given.TooLate = Signed(given.Blocks.End), Signed(given.TooLate)
	if given.Unread = slices.ContainsFunc(all, func(p givenTo) bool { return p.Unread }); isRepeat(all) {
		return given, ca.answers.BeginChange()
	}
	if err := cmp.Or(ca.checkSafe(all), ca.answers.RefuseUnsafeChange()); err != nil {
		return userapi.PayloadGiven{}, err
	}
	ca.answers.Confirm()
	for _, p := range all {
		var texts []string
		for _, blocks := range p.blocks {
			r := model.PayloadRange{Name: p.Name, Run: p.Run, Blocks: blocks, State: model.Given, Hash: p.Hash, AddedBy: who}
			if blocks.First > 0 && p.tooLate.Has(blocks.First-1) {
				r.Cause = timeline.AfterDecided(blocks.First)
			}
			ca.payloads.Set(r)
			texts = append(texts, model.BlocksText(blocks))
		}
		if len(texts) > 0 {
			ca.history.Record(who, "conditions put", fmt.Sprintf("%s %s for run %d, blocks %s", p.Name, p.Hash, p.Run, strings.Join(texts, ",")))
		}
	}
	ca.gates.PassedOver = nil
	ca.gates.Changed()
	ca.leases.EndOutdated()
	return given, nil
}

// comingBlock is the first block that a change of menu would reach now. Between fills that is the first block of the next
// run, for which a number may be chosen.
func (ca *Calibrating) comingBlock(chosen ids.Run) timeline.Spot {
	at := timeline.Spot{Number: max(chosen, ca.fills.NextNumber())}
	for _, f := range ca.fills.Open() {
		at = f.Spot(ca.schedules.DueBlock(f))
	}
	return at
}

// stageOneSet returns the payloads that a menu's stage one should have for a block.
func (ca *Calibrating) stageOneSet(at timeline.Spot, menu string) (set conditions.Set) {
	for _, rule := range ca.menus.Rules[conditions.Base(menu)] {
		if hash := ca.gates.LastGiven(at, rule.Name); rule.ReadIn[0] && hash != "" {
			set = append(set, conditions.Payload{Name: rule.Name, Hash: hash})
		}
	}
	return set
}

// WithNewestPayloads returns the version under which a stored menu should come into force now. For each condition that
// stage one reads, it has the payload that was last given for the coming block or for one before it.
func (ca *Calibrating) WithNewestPayloads(menu string, now time.Time) string {
	return ca.WithPayloadsFor(menu, 0, now)
}

// WithPayloadsFor is WithNewestPayloads for a fill that is to start with a chosen number, or with the next if that is 0.
func (ca *Calibrating) WithPayloadsFor(menu string, chosen ids.Run, now time.Time) string {
	ca.Now = now
	return ca.menus.PutSets(menu, conditions.Sets{ca.stageOneSet(ca.comingBlock(chosen), menu)})
}

// Judging is the stored menu and the payloads with which a stage judges a block.
type Judging struct {
	Menu     string
	Payloads conditions.Sets
}

// ComingJudging says how each stage would judge the coming block. It has no payload of a condition that the block waits for.
func (ca *Calibrating) ComingJudging(now time.Time) [2]Judging {
	ca.Now = now
	at, first := ca.comingBlock(0), conditions.Base(ca.Head.Menu)
	if at.Run == nil { // nobody knows yet which run comes next, or what it will be given
		return [2]Judging{{Menu: first}, {Menu: first}}
	}
	second, sets := cmp.Or(at.Run.OwnMoves().Lasting(first), first), conditions.Sets{ca.stageOneSet(at, first)}
	for rule := range ca.menus.StageTwoRules(second) {
		if r, waits := ca.gates.RangeFor(at, rule); !waits {
			sets[1] = append(sets[1], r.Payload())
		}
	}
	return [2]Judging{{first, conditions.Sets{sets[0]}}, {second, sets}}
}

// PayloadsDue returns the menu in force with its newest payloads, or "" if stage one has been given those already.
func (ca *Calibrating) PayloadsDue(now time.Time) string {
	if !ca.answers.Commits.Current() {
		return ""
	} else if due := ca.WithNewestPayloads(ca.Head.Menu, now); due != ca.Head.Menu {
		return due
	}
	return ""
}

// TakePayloads has stage one use a version from a coming block boundary on, if that version is still due. Unlike a switch
// of menu, it ends no move.
func (ca *Calibrating) TakePayloads(version string, now time.Time) error {
	if ca.PayloadsDue(now) != version {
		return nil
	}
	if err := ca.schedules.AwaitClock(now); err != nil {
		return err
	}
	if err := ca.answers.Announce(commitlog.NoRun); err != nil {
		return err
	}
	ca.Head.Menu = version
	ca.SaveHead()
	ca.schedules.scheduleMenu()
	ca.history.Record("control", "conditions switch", "stage one takes its newest payloads, as menu "+version)
	ca.orders.Revise()
	return nil
}

// HoldStageTwo stops or resumes all judging. A hold ends the leases, so no event is decided afterwards. It leaves the holds
// on single runs as they are.
func (ca *Calibrating) HoldStageTwo(who string, held bool, now time.Time) {
	ca.Now = now
	if ca.answers.BeginChange() != nil || held == ca.Head.Held && len(ca.gates.Order.ResumedRuns) == 0 {
		return
	}
	if order := ca.gates.Order; len(order.ResumedRuns) > 0 {
		order.ResumedRuns = nil
		ca.gates.SaveOrder(order)
	}
	ca.Head.Held = held
	ca.SaveHead()
	ca.leases.EndOutdated()
	if held {
		ca.history.Record(who, "stage2 hold", "")
	} else {
		ca.history.Record(who, "stage2 resume", "")
	}
}

// HoldRun stops or resumes stage two's work on one run. A hold ends the leases on that run, so no event of it is decided
// afterwards. A run that is resumed goes on even while all of stage two is on hold.
func (ca *Calibrating) HoldRun(who string, number ids.Run, held bool, now time.Time) error {
	action := "stage2 resume"
	if held {
		action = "stage2 hold"
	}
	return ca.reorder(who, action, number, now, func(order *model.RunOrder, number ids.Run, drained bool) error {
		if held && drained {
			return custody.ErrNoBacklog(number)
		}
		gating.SetHold(order, number, held, !held && ca.Head.Held)
		if r := ca.gates.Fills.Run(number); r != nil {
			for _, sequel := range slices.DeleteFunc(r.WithSequels(), func(r *timeline.Run) bool { return held && r.Drained() }) {
				gating.SetHold(order, sequel.Number, held, !held && ca.Head.Held)
			}
		}
		return nil
	})
}

// FirstRun has stage two take a run ahead of all others. It replaces any earlier such command, and lifts no hold.
func (ca *Calibrating) FirstRun(who string, number ids.Run, now time.Time) error {
	return ca.reorder(who, "stage2 first", number, now, func(order *model.RunOrder, number ids.Run, drained bool) error {
		if drained {
			return custody.ErrNoBacklog(number)
		}
		order.FirstRun = number
		return nil
	})
}

// reorder obeys a command that changes the order of the runs.
func (ca *Calibrating) reorder(who, action string, number ids.Run, now time.Time, change func(_ *model.RunOrder, _ ids.Run, drained bool) error) error {
	ca.Now = now
	number, r, err := ca.answers.FindRunOrNext(number)
	if err != nil {
		return err
	}
	before, order := ca.gates.Order, ca.gates.Order
	if err := cmp.Or(change(&order, number, r != nil && r.Drained()), ca.answers.BeginChange()); err != nil {
		return err
	}
	if order.FirstRun != before.FirstRun || !slices.Equal(order.HeldRuns, before.HeldRuns) || !slices.Equal(order.ResumedRuns, before.ResumedRuns) {
		ca.gates.SaveOrder(order)
		ca.history.Record(who, action, fmt.Sprint("run ", number))
		ca.leases.EndOutdated()
	}
	return nil
}

// Signed makes the end of a range of blocks, or its length, fit the API's integers.
func Signed(blocks uint64) uint64 { return min(blocks, model.ToRunsEndInAPI) }
