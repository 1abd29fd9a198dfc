package steering

// Before a payload or a menu takes effect, the farm tries it, by setting up a version that has it. This file chooses those
// versions.

import (
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger/gating"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

// first is the first of a payload's blocks that may still have events to judge.
func (p givenTo) first() timeline.Spot {
	for _, blocks := range p.blocks {
		for block := blocks.First; p.run != nil && block < min(blocks.End, p.run.Length()+1); block++ {
			if number := p.run.First + block; p.run.OwnFill.Takes(number) && p.run.OwnFill.RunOfBlock(number) == p.run {
				return timeline.Spot{Number: p.Run, Run: p.run, Block: block}
			}
		}
	}
	return timeline.Spot{Number: p.Run, Run: p.run, Block: p.Blocks.First}
}

// changesOfMenu lists the blocks, among those of a payload that may still have events to judge, whose menu differs from the last one's.
func (p givenTo) changesOfMenu() (spots []timeline.Spot) {
	if p.run == nil {
		return nil
	}
	f, last := p.run.OwnFill, ""
	settled := f.Reached() // no menu begins after that block
	for _, change := range f.FullSchedule().Menus {
		settled = max(settled, change.FromBlock)
	}
	for _, blocks := range p.blocks {
		for number := p.run.First + blocks.First; number-p.run.First < blocks.End && number <= settled; number++ {
			if f.Takes(number) && f.RunOfBlock(number) == p.run && f.DecidingMenu(number) != last {
				spots, last = append(spots, f.Spot(number)), f.DecidingMenu(number)
			}
		}
	}
	return spots
}

// menuAt returns the stored menu that should decide a block.
func (ca *Calibrating) menuAt(at timeline.Spot) string {
	if at.Run == nil {
		return conditions.Base(ca.Head.Menu)
	}
	return at.Run.OwnFill.DecidingMenu(at.InFill())
}

// conditionsAt lists the conditions that a block's menu reads.
func (ca *Calibrating) conditionsAt(at timeline.Spot) (names []string) {
	for _, rule := range ca.menus.Rules[ca.menuAt(at)] {
		names = append(names, rule.Name)
	}
	return names
}

// readers lists the menus with which the farm may try a payload. The first is the menu of the payload's first block if it
// reads the condition, or else the menu in force, or else the newest stored menu that does. A run that has yet to begin may
// well get that newest menu, and its start tries its payloads again.
func (ca *Calibrating) readers(p givenTo) []string {
	ignores := func(menu string) bool {
		_, reads := conditions.RuleFor(ca.menus.Rules[menu], p.Name)
		return !reads
	}
	menus := slices.DeleteFunc([]string{ca.menuAt(p.first()), conditions.Base(ca.Head.Menu)}, ignores)
	for _, stored := range slices.Backward(ca.menus.List) {
		if !ignores(stored.Version) {
			menus = append(menus, stored.Version)
			break
		}
	}
	if p.run != nil {
		return menus[:min(len(menus), 1)]
	}
	return slices.Compact(menus)
}

// trialSet returns a block's payloads in stage two. For a condition that the block waits for, it has the fallback if
// withFallback says so, and otherwise the default, which every release can use.
func (ca *Calibrating) trialSet(at timeline.Spot, menu string, withFallback func(conditions.Rule) bool) (set conditions.Set) {
	for rule := range ca.menus.StageTwoRules(menu) {
		r, _ := ca.gates.RangeFor(at, rule)
		if r.Payload().FellBack && !gating.Fixed(r) && !withFallback(rule) {
			r.Hash = ""
		}
		set = append(set, conditions.Payload{Name: rule.Name, Hash: r.Hash})
	}
	return set
}

// VersionsToTry checks a request, and returns the trials that must pass before its payloads may be given. A trial passes if
// the farm can set up any one of its versions. There is no trial while a payload is not stored.
func (ca *Calibrating) VersionsToTry(request userapi.GivePayload, now time.Time) (trials [][]string, _ error) {
	ca.Now = now
	if err := ca.answers.RefuseInDoubt(); err != nil {
		return nil, err
	}
	all, err := ca.placeAll(request)
	if err != nil || isRepeat(all) || ca.checkSafe(all) != nil {
		return nil, err
	}
	for _, p := range all {
		add := func(versions []string) {
			if len(p.blocks) > 0 && !p.Unread && !slices.ContainsFunc(trials, func(other []string) bool { return slices.Equal(other, versions) }) {
				trials = append(trials, versions)
			}
		}
		var versions []string
		tried := ca.readers(p)
		for _, menu := range tried {
			versions = append(versions, ca.versionsWith(request.Payloads(), p.first(), menu)...)
		}
		add(versions)
		for _, at := range p.changesOfMenu() {
			menu := ca.menuAt(at)
			alike := func(other string) bool { return sameCode(ca.menus.Get(menu), ca.menus.Get(other)) }
			if _, reads := conditions.RuleFor(ca.menus.Rules[menu], p.Name); reads && !slices.ContainsFunc(tried, alike) && len(trials) < mostTrials {
				tried = append(tried, menu)
				add(ca.versionsWith(request.Payloads(), at, menu))
			}
		}
	}
	return trials, nil
}

// mostTrials is as many as the farm can be asked about at once. A block of any further release waits if that declines the payload.
const mostTrials = 6

func sameCode(a, b model.Menu) bool {
	return slices.Equal(a.Releases, b.Releases) && maps.Equal(a.Algorithms, b.Algorithms)
}

// versionsWith returns the versions of a menu that have some new payloads beside a block's others. Nobody knows yet what
// the block will get for a condition that it waits for, so both the fallback and the default may stand in for that.
func (ca *Calibrating) versionsWith(payloads []conditions.Payload, at timeline.Spot, menu string) (versions []string) {
	inStageOne := ca.stageOneSet(at, menu)
	if at.Run != nil && at.InFill() < at.Run.OwnFill.Reached() {
		inStageOne = ca.parkedSet(at, menu)
	}
	for _, withFallback := range []bool{true, false} {
		sets := conditions.Sets{inStageOne, ca.trialSet(at, menu, func(conditions.Rule) bool { return withFallback })}
		for _, payload := range payloads {
			sets = sets.With(ca.menus.Rules[menu], payload)
		}
		versions = append(versions, ca.menus.PutSets(menu, sets))
	}
	return slices.Compact(versions)
}

// parkedSet returns the payloads that a menu's stage one has for a block that has been taken.
func (ca *Calibrating) parkedSet(at timeline.Spot, menu string) conditions.Set {
	parked, _ := ca.menus.SetsOf(at.Run.OwnFill.ParkedUnder(at.InFill()))
	return conditions.Sets{}.Completed(ca.menus.Rules[menu], parked[0], 1)[0]
}

// WithParkedPayloads returns the version with which a stored menu is tried for a run's backlog. It has stage one's payloads
// of the run's first open block. Number 0 means the current run.
func (ca *Calibrating) WithParkedPayloads(menu string, number ids.Run) string {
	r, err := ca.answers.FindRun(number)
	if err != nil {
		return menu // the move itself is refused
	}
	return ca.menus.PutSets(menu, conditions.Sets{ca.parkedSet(r.FirstOpen(), conditions.Base(menu))})
}

// BacklogTrial is StageTwoTrial for a move, and so for the run's first open block.
func (ca *Calibrating) BacklogTrial(version string, number ids.Run, now time.Time) []string {
	ca.Now = now
	r, err := ca.answers.FindRun(number)
	if err != nil {
		return nil // the move itself is refused
	}
	return ca.stageTwoTrial(version, r.FirstOpen())
}

// StageTwoTrial returns the trial of the payloads that stage two would use for the coming block with no further command, if
// a version came into force now. chosen is as for WithPayloadsFor.
func (ca *Calibrating) StageTwoTrial(version string, chosen ids.Run, now time.Time) []string {
	ca.Now = now
	return ca.stageTwoTrial(version, ca.comingBlock(chosen))
}

// stageTwoTrial has nothing to try if the block's run is held, or if the version has those payloads already.
func (ca *Calibrating) stageTwoTrial(version string, at timeline.Spot) []string {
	menu := conditions.Base(version)
	sets, _ := ca.menus.SetsOf(version)
	unasked := ca.trialSet(at, menu, func(rule conditions.Rule) bool { return rule.FallbackAfter > 0 })
	isNew := func(p conditions.Payload) bool { return p.Hash != "" && p.Hash != sets.HashIn(2, p.Name) }
	if slices.Contains(ca.gates.Order.HeldRuns, at.Number) || !slices.ContainsFunc(unasked, isNew) {
		return nil
	}
	withFallbacks := ca.trialSet(at, menu, func(conditions.Rule) bool { return true })
	return slices.Compact([]string{ca.menus.PutSets(menu, conditions.Sets{sets[0], withFallbacks}), ca.menus.PutSets(menu, conditions.Sets{sets[0], unasked})})
}
