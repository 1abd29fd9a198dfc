package menu

import (
	"math"
	"slices"

	"valmont.example/kestrel/internal/selection/formula"
)

// Large menus are mostly ladders: lines that differ only in their thresholds. So stage one does not try the lines in turn.
// It groups them by what they begin with, and arranges each group's first requirements in trees, in which each implies
// the one above it. A rejected event then costs about one look at each ladder. The outcome is always the
// one that trying every line would give. journal/large-menus.md has the measurements.

// group is the lines that begin with the same algorithms and gate.
type group struct {
	first []*table // none for the lines with no stage one
	least int      // candidates
	gate  *formula.Program
	// safe is the most candidates with which no first requirement can run out of steps. With more, each
	// must be tried, since running out is a failure even where the answer would have been no.
	safe  int
	rungs []rung // each before those that imply it
}

// rung is the lines of a group that have one first requirement.
type rung struct {
	*requirement // nil for the lines with no stage one
	lines        []int
	tighter      int // how many of the next rungs imply this one
}

// newGroups arranges the lines that are on.
func newGroups(lines []line, on []int) (groups []group) {
	alike := map[*requirement]int{} // the place of each first requirement in its group
	for _, i := range on {
		var first *requirement
		own := group{safe: math.MaxInt}
		if stageOne := lines[i].stages[0]; len(stageOne) > 0 {
			first = stageOne[0]
			own.first, own.least, own.gate = first.tables, first.least, first.gate
		}
		at := slices.IndexFunc(groups, func(g group) bool { return g.gate == own.gate && slices.Equal(g.first, own.first) })
		if at < 0 {
			at, groups = len(groups), append(groups, own)
		}
		g := &groups[at]
		if _, known := alike[first]; !known {
			alike[first], g.rungs = len(g.rungs), append(g.rungs, rung{requirement: first})
			if g.least = min(g.least, own.least); first != nil && first.formula != nil {
				g.safe = min(g.safe, first.formula.SafeCandidates())
			}
		}
		g.rungs[alike[first]].lines = append(g.rungs[alike[first]].lines, i)
	}
	for i := range groups {
		var trees []*tree
		for _, r := range groups[i].rungs {
			trees = plant(trees, &tree{rung: r}, 0)
		}
		groups[i].rungs = flatten(nil, trees)
	}
	return groups
}

// tree is a rung, and the trees of those that imply it.
type tree struct {
	rung
	below []*tree
}

// maxSearch bounds how deep and how far back plant looks, so that its work is in proportion to the menu.
const maxSearch = 32

// plant puts t below a tree that it implies, or else beside them all, and above those that imply it.
func plant(trees []*tree, t *tree, depth int) []*tree {
	far := max(len(trees)-maxSearch, 0)
	for _, other := range slices.Backward(trees[far:]) {
		if depth < maxSearch && t.implies(other.requirement) {
			other.below = plant(other.below, t, depth+1)
			return trees
		}
	}
	beside := slices.DeleteFunc(trees[far:], func(other *tree) bool {
		if !other.implies(t.requirement) {
			return false
		}
		t.below = append(t.below, other)
		return true
	})
	return append(trees[:far+len(beside)], t)
}

func flatten(rungs []rung, trees []*tree) []rung {
	for _, t := range trees {
		at := len(rungs)
		rungs = flatten(append(rungs, t.rung), t.below)
		rungs[at].tighter = len(rungs) - at - 1
	}
	return rungs
}

// implies reports whether another requirement on the same tables is met whenever r is.
func (r *requirement) implies(other *requirement) bool {
	if r.formula != nil || other.formula != nil {
		return r.formula != nil && other.formula != nil && r.formula.Implies(other.formula.Formula)
	}
	return r.least >= other.least && !slices.ContainsFunc(other.cuts, func(looser cut) bool {
		return !slices.ContainsFunc(r.cuts, func(c cut) bool { return c.implies(looser) })
	})
}

func (c cut) implies(other cut) bool {
	switch {
	case c.column != other.column || c.abs != other.abs:
		return false
	case c.value > other.value:
		return c.relation&below == 0 && other.relation&above != 0
	case c.value < other.value:
		return c.relation&above == 0 && other.relation&below != 0
	}
	return c.relation&^other.relation == 0
}

// examineGroup runs stage one of the group's lines whose streams' early prescales drop the event, or of the others.
func (ev *Evaluator) examineGroup(g *group, dropped bool) {
	looks := func(line int) bool { return ev.lines[line].dropped == dropped && ev.samples(line) }
	at := 0
	for !slices.ContainsFunc(g.rungs[at].lines, looks) { // no algorithm may run unless a line needs it
		if at++; at == len(g.rungs) {
			return
		}
	}
	candidates, state := ev.fillAll(g.first)
	good := state == usable
	if state == awaited || good && (candidates < g.least || ev.shut(g.gate)) {
		return
	}
	safe := good && g.first != nil && candidates <= g.safe
	for ; at < len(g.rungs); at++ {
		r := &g.rungs[at]
		if safe && ev.ask(r.requirement, r.lines[0]) == unmet {
			at += r.tighter
			continue
		}
		for _, i := range r.lines {
			if looks(i) {
				ev.try(i, 1, &ev.result.Passed)
			}
		}
	}
}
