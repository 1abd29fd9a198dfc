// Package formula is the language of a menu's expressions: numbers, conditions and
// lists of candidates. Its syntax is that of expr-lang, whose parser it uses.
//
// A formula gives the same bits on every processor, and its work is bounded by a
// count of steps that does not depend on what else has been evaluated.
package formula

import "slices"

// Kind is the type of a formula.
type Kind string

// The kinds, as messages name them.
const (
	Number    Kind = "a number"
	Condition Kind = "a condition"
	List      Kind = "a list of candidates"
)

// Limits on one formula, with its definitions written out.
const (
	MaxTerms = 512
	MaxSteps = 4_000_000
)

// Limits that keep the work of reading a menu in proportion to its text.
const (
	MaxMenuTerms = 1_000_000
	maxDepth     = 64
)

// Formula is a checked expression. It never changes, so goroutines may share it.
type Formula struct {
	op     string // an operator, a function, or one of the three below
	kind   Kind
	args   []*Formula
	value  float64 // of a constant
	column int
	shape  *shape // of a list's rows
	centre *shape // of the candidate that a cone is around
	text   string // of a formula with no arguments
	terms  int
	// free means that the formula is about one candidate, which an enclosing function supplies. All other formulas are
	// about the event, and are evaluated once for it.
	free       bool
	shared     bool // it is its parser's one copy
	algorithms []string
}

const (
	constant  = "constant"
	column    = "column"
	algorithm = "algorithm"
)

// String is the same for formulas that differ only in spelling or in their use of
// definitions. Menu versions hash it, so its wording is a stored format.
func (f *Formula) String() string { return string(f.appendText(nil)) }

func (f *Formula) appendText(dst []byte) []byte {
	if len(f.args) == 0 {
		return append(dst, f.text...)
	}
	between := ", "
	if _, infix := operators[f.op]; infix {
		between = " " + f.op + " "
	} else {
		dst = append(dst, f.op...)
	}
	dst = f.args[0].appendText(append(dst, '('))
	for _, arg := range f.args[1:] {
		dst = arg.appendText(append(dst, between...))
	}
	return append(dst, ')')
}

// Algorithms names the algorithms whose tables the formula reads, in order of appearance.
func (f *Formula) Algorithms() []string { return f.algorithms }

// shape is the columns of a list's rows.
type shape struct{ columns []string }

func (s *shape) index(names ...string) int {
	for _, name := range names {
		if at := slices.Index(s.columns, name); at >= 0 {
			return at
		}
	}
	return -1
}

// apply makes the formula of an operator or function.
func apply(op string, kind Kind, args ...*Formula) *Formula {
	f := &Formula{op: op, kind: kind, args: args, terms: 1}
	for i, arg := range args {
		f.terms += arg.terms
		f.free = f.free || arg.free && !f.binds(i)
		for _, name := range arg.algorithms {
			if !slices.Contains(f.algorithms, name) {
				f.algorithms = append(f.algorithms, name)
			}
		}
	}
	return f
}

// binds reports whether an argument is evaluated for each candidate of the first argument.
func (f *Formula) binds(arg int) bool {
	return arg == 1 && (f.op == "filter" || f.op == "sum" || f.op == "highest" || f.op == "lowest")
}
