package formula

import (
	"slices"

	"valmont.example/kestrel/internal/format/parcel"
)

// Marks holds the candidates that pass a condition, as rows of each algorithm's table. It has no entry for an algorithm
// from which the condition takes no candidate, as in a veto.
type Marks map[string]parcel.Set

// And keeps the candidates that pass another condition too. A condition does not restrict
// the candidates of an algorithm from which it takes none.
func (m Marks) And(other Marks) {
	for algorithm, rows := range other {
		if own, restricted := m[algorithm]; restricted {
			rows = rows.Intersect(own)
		}
		m[algorithm] = rows
	}
}

// or adds the candidates that pass another condition.
func (m Marks) or(other Marks) {
	for algorithm, rows := range other {
		m[algorithm] = m[algorithm].Union(rows)
	}
}

// Candidates marks the candidates that pass a condition. These are the members of the lists that it counts or sums, the
// member that is highest or lowest (or all, if they are all bounded through it), and both legs of pairs. A candidate must
// pass both sides of an `and`. A veto marks nothing, whether it is written with `not` or as an upper bound on a count.
// The false side of an `or` marks nothing either.
func (p *Program) Candidates() Marks {
	marks := Marks{}
	switch {
	case p.free || p.op == "not":
	case p.kind == List:
		return p.mark(p.members(nil))
	case p.op == "highest" || p.op == "lowest":
		list, each := p.inputs[0], p.inputs[1]
		p.Holds()
		extreme := p.result
		return list.mark(slices.DeleteFunc(slices.Clone(list.members(nil)), func(row int32) bool { return each.run(list.table.Row(int(row))) != extreme }))
	default:
		if holds, _ := p.Holds(); !holds && p.kind == Condition {
			break
		}
		for i, input := range p.inputs {
			if p.op == "and" {
				marks.And(input.Candidates())
			} else if p.boundsAll(i) {
				marks.or(input.inputs[0].Candidates())
			} else if !p.binds(i) && !p.capsCount(i) {
				marks.or(input.Candidates())
			}
		}
	}
	return marks
}

// capsCount reports whether p is a comparison that puts an upper bound on the given input, and that input is a count.
func (p *Program) capsCount(input int) bool {
	return p.isLesser(input) && p.inputs[input].op == "count"
}

// boundsAll reports whether p is a comparison that bounds every member of a list, through the given input: the highest
// from above, or the lowest from below.
func (p *Program) boundsAll(input int) bool {
	return p.isLesser(input) && p.inputs[input].op == "highest" || p.isLesser(1-input) && p.inputs[input].op == "lowest"
}

// isLesser reports whether p is a comparison, and the given input its lesser side.
func (p *Program) isLesser(input int) bool {
	return input == 0 && (p.op == "<" || p.op == "<=") || input == 1 && (p.op == ">" || p.op == ">=")
}

// mark traces some rows of a list back to the algorithms' candidates.
func (p *Program) mark(rows []int32) Marks {
	switch {
	case len(rows) == 0:
		return Marks{}
	case p.op == algorithm:
		numbers := make([]int, len(rows))
		for i, row := range rows {
			numbers[i] = int(row)
		}
		return Marks{p.text: parcel.SetOf(numbers...)}
	case p.op == "pairs":
		marks := Marks{}
		for side := range 2 {
			legs := make([]int32, len(rows))
			for i, row := range rows {
				legs[i] = p.legs[row][side]
			}
			marks.or(p.inputs[side].mark(legs))
		}
		return marks
	}
	return p.inputs[0].mark(rows)
}
