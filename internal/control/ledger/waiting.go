package ledger

// This file tells users which payloads a run's blocks have, and which blocks wait for one.

import (
	"iter"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/control/ledger/gating"
	"valmont.example/kestrel/internal/control/ledger/steering"
	"valmont.example/kestrel/internal/control/ledger/timeline"
	"valmont.example/kestrel/internal/control/validity"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// readInStageTwo lists the conditions that any of a run's menus reads in stage two, or only those that one waits for.
func (qu *queries) readInStageTwo(r *timeline.Run, onlyAwaited bool) []string {
	menus, names := map[string]bool{}, map[string]bool{}
	schedule := r.OwnFill.FullSchedule()
	for i, change := range schedule.Menus {
		if !schedule.Superseded(i) {
			menus[conditions.Base(change.Menu)] = true
		}
	}
	for _, menu := range r.MovedMenus() {
		menus[menu] = true
	}
	for menu := range menus {
		for _, rule := range qu.menus.Rules[menu] {
			if rule.Wait || rule.ReadIn[1] && !onlyAwaited {
				names[rule.Name] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// ungiven yields a range for each of a run's open blocks that needs a payload of a condition, and was given none. A block
// whose time has run out counts as waiting until stage two has decided some of it.
func (qu *queries) ungiven(r *timeline.Run, name string) iter.Seq[model.PayloadRange] {
	var given ids.Set
	for _, recorded := range qu.gates.Payloads.Table.InRun(name, r.Number) {
		if recorded.State == model.Given {
			given.Add(recorded.Blocks)
		}
	}
	f := r.OwnFill
	return func(yield func(model.PayloadRange) bool) {
		for _, gap := range given.Missing(ids.Range{First: max(f.FirstOpen, r.First) - r.First, End: r.Blocks().Len()}) {
			for number := r.First + gap.First; number < r.First+gap.End; number++ {
				if !f.Takes(number) {
					continue
				}
				rule, _ := conditions.RuleFor(qu.gates.RulesFor(f.Spot(number), []string{f.DecidingMenu(number)}), name)
				own, _ := qu.gates.RangeFor(f.Spot(number), rule)
				if own.State == model.FellBack && !gating.Fixed(own) {
					own = qu.gates.WaitingRange(f, number, rule)
				}
				if own.Blocks = ids.One(number - r.First); rule.ReadIn[1] && !yield(own) {
					return
				}
			}
		}
	}
}

// PayloadRanges lists a run's payloads, and its blocks that wait for one. The run need not have begun.
func (qu *queries) PayloadRanges(number ids.Run) ([]model.PayloadRange, error) {
	number, r, err := qu.answers.FindRunOrNext(number)
	if err != nil {
		return nil, err
	}
	qu.answers.AwaitChanges()
	shown := validity.Table{}
	for name := range qu.gates.Payloads.Table {
		shown[name] = slices.Clone(qu.gates.Payloads.Table.InRun(name, number))
	}
	if r != nil && !r.Drained() {
		for _, name := range qu.readInStageTwo(r, false) {
			// Joined ranges keep the times of the one that is set last, and those of the first block are wanted.
			for _, own := range slices.Backward(slices.Collect(qu.ungiven(r, name))) {
				shown.Set(own)
			}
		}
	}
	list := []model.PayloadRange{}
	for _, name := range shown.Names() {
		list = append(list, shown[name]...)
	}
	for i := range list {
		list[i].Blocks.End = steering.Signed(list[i].Blocks.End)
	}
	return list, nil
}

// LastPayloads returns, for each condition, the payload that was given for a run's latest block or the nearest one before it.
func (qu *queries) LastPayloads(number ids.Run) (set conditions.Set, _ error) {
	number, r, err := qu.answers.FindRunOrNext(number)
	at := timeline.Spot{Number: number, Run: r}
	if r != nil {
		at.Block = max(r.Length(), 1) - 1
	}
	for _, name := range qu.gates.Payloads.Table.Names() {
		if hash := qu.gates.LastGiven(at, name); hash != "" {
			set = append(set, conditions.Payload{Name: name, Hash: hash})
		}
	}
	return set, err
}

func (qu *queries) conditionsStatus() model.ConditionsStatus {
	status := model.ConditionsStatus{LastFallback: qu.gates.Payloads.LastFallback, Lost: qu.releases.LostPayloads()}
	for _, r := range qu.fills.Announced() {
		if len(qu.menus.Rules) == 0 || r.Drained() {
			continue
		}
		for _, name := range qu.readInStageTwo(r, true) {
			for block := range qu.ungiven(r, name) {
				if block.State == model.Waiting {
					status.Awaited = append(status.Awaited, block)
					break
				}
			}
		}
	}
	return status
}
