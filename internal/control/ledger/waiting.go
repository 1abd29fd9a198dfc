package ledger

// This file tells users which blocks wait for a payload.

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// waitedFor lists the conditions that any of a run's menus waits for.
func (qu *queries) waitedFor(r *run) []string {
	menus, names := map[string]bool{}, map[string]bool{}
	for _, change := range r.fill.schedule().Menus {
		menus[conditions.Base(change.Menu)] = true
	}
	for _, menu := range r.moves() {
		menus[menu] = true
	}
	for menu := range menus {
		for _, rule := range qu.menus.rules[menu] {
			if rule.Wait {
				names[rule.Name] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// waitingBlocks yields a range for each of a run's open blocks that has no payload of a condition, and needs one. That
// includes a block whose time has run out, as long as stage two has not reached it.
func (qu *queries) waitingBlocks(r *run, name string) iter.Seq[model.PayloadRange] {
	var settled ids.Set
	for _, given := range qu.gates.payloads.table.InRun(name, r.Number) {
		settled.Add(given.Blocks)
	}
	f := r.fill
	return func(yield func(model.PayloadRange) bool) {
		for _, gap := range settled.Missing(ids.Range{First: max(f.firstOpen, r.First) - r.First, End: r.blocks().Len()}) {
			for number := r.First + gap.First; number < r.First+gap.End; number++ {
				rule, _ := conditions.RuleFor(qu.menus.rules[f.decidingMenu(number)], name)
				if _, inherits := qu.gates.payloads.inherited(r, name); rule.Wait && !inherits && f.takes(number) && !yield(f.waitingRange(number, rule)) {
					return
				}
			}
		}
	}
}

// PayloadRanges lists a run's payloads, and its blocks that wait for one. The run may be the next one to begin.
func (qu *queries) PayloadRanges(number ids.Run) ([]model.PayloadRange, error) {
	number, r, err := qu.answers.findRunOrNext(number)
	if err != nil {
		return nil, err
	}
	qu.answers.awaitChanges()
	list := []model.PayloadRange{}
	for _, name := range qu.gates.payloads.table.Names() {
		list = append(list, qu.gates.payloads.table.InRun(name, number)...)
	}
	if r != nil && !r.drained() {
		list = qu.appendWaiting(list, r)
	}
	slices.SortFunc(list, func(a, b model.PayloadRange) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Blocks.First, b.Blocks.First))
	})
	return list, nil
}

func (qu *queries) appendWaiting(list []model.PayloadRange, r *run) []model.PayloadRange {
	for _, name := range qu.waitedFor(r) {
		from := len(list)
		for block := range qu.waitingBlocks(r, name) {
			if last := len(list) - 1; last >= from && list[last].Blocks.End == block.Blocks.First {
				list[last].Blocks.End++
			} else {
				list = append(list, block)
			}
		}
	}
	return list
}

// LastPayloads returns, for each condition, the payload that was given for the latest blocks up to the end of a run.
func (qu *queries) LastPayloads(number ids.Run) (set conditions.Set, _ error) {
	number, _, err := qu.answers.findRunOrNext(number)
	table := qu.gates.payloads.table
	for _, name := range table.Names() {
		if hash := table.LastGiven(name, number, model.ToRunsEnd); hash != "" {
			set = append(set, conditions.Payload{Name: name, Hash: hash})
		}
	}
	return set, err
}

func (qu *queries) conditionsStatus() model.ConditionsStatus {
	status := model.ConditionsStatus{LastFallback: qu.gates.payloads.lastFallback, Lost: qu.releases.lostPayloads()}
	for _, r := range qu.fills.announced() {
		if len(qu.menus.rules) == 0 || r.drained() {
			continue
		}
		for _, name := range qu.waitedFor(r) {
			for block := range qu.waitingBlocks(r, name) {
				status.Awaited = append(status.Awaited, block)
				break
			}
		}
	}
	return status
}
