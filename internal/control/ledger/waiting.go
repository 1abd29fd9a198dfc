package ledger

// This file tells users which payloads a run's blocks have, and which blocks wait for one.

import (
	"iter"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/control/validity"
	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

// readInStageTwo lists the conditions that any of a run's menus reads in stage two, or only those that one waits for.
func (qu *queries) readInStageTwo(r *run, onlyAwaited bool) []string {
	menus, names := map[string]bool{}, map[string]bool{}
	for _, change := range r.fill.schedule().Menus {
		menus[conditions.Base(change.Menu)] = true
	}
	for _, menu := range r.moves() {
		menus[menu] = true
	}
	for menu := range menus {
		for _, rule := range qu.menus.rules[menu] {
			if rule.Wait || rule.ReadIn[1] && !onlyAwaited {
				names[rule.Name] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// ungiven yields a range for each of a run's open blocks that needs a payload of a condition, and was given none. A block
// whose time has run out counts as waiting until stage two has decided some of it.
func (qu *queries) ungiven(r *run, name string) iter.Seq[model.PayloadRange] {
	var given ids.Set
	for _, recorded := range qu.gates.payloads.table.InRun(name, r.Number) {
		if recorded.State == model.Given {
			given.Add(recorded.Blocks)
		}
	}
	f := r.fill
	return func(yield func(model.PayloadRange) bool) {
		for _, gap := range given.Missing(ids.Range{First: max(f.firstOpen, r.First) - r.First, End: r.blocks().Len()}) {
			for number := r.First + gap.First; number < r.First+gap.End; number++ {
				if !f.takes(number) {
					continue
				}
				rule, _ := conditions.RuleFor(qu.gates.rulesFor(f.spot(number), []string{f.decidingMenu(number)}), name)
				own, _ := qu.gates.rangeFor(f.spot(number), rule)
				if own.State == model.FellBack && !fixed(own) {
					own = qu.gates.waitingRange(f, number, rule)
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
	number, r, err := qu.answers.findRunOrNext(number)
	if err != nil {
		return nil, err
	}
	qu.answers.awaitChanges()
	shown := validity.Table{}
	for name := range qu.gates.payloads.table {
		shown[name] = slices.Clone(qu.gates.payloads.table.InRun(name, number))
	}
	if r != nil && !r.drained() {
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
		list[i].Blocks.End = signed(list[i].Blocks.End)
	}
	return list, nil
}

// signed makes the end of a range of blocks, or its length, fit the API's integers.
func signed(blocks uint64) uint64 { return min(blocks, model.ToRunsEndInAPI) }

// LastPayloads returns, for each condition, the payload that was given for a run's latest block or the nearest one before it.
func (qu *queries) LastPayloads(number ids.Run) (set conditions.Set, _ error) {
	number, r, err := qu.answers.findRunOrNext(number)
	at := spot{number: number, run: r}
	if r != nil {
		at.block = max(r.length(), 1) - 1
	}
	for _, name := range qu.gates.payloads.table.Names() {
		if hash := qu.gates.lastGiven(at, name); hash != "" {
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
