package formula

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/expr-lang/expr/ast"

	"valmont.example/kestrel/internal/selection/exact"
)

// signature is what an operator or function takes and gives. A condition is 0 or 1.
type signature struct {
	takes []Kind
	gives Kind
	// A signature has either of, which does the arithmetic, or build, which makes the formula.
	of    func(x, y float64) float64
	build func(args []*Formula, scope *shape) (*Formula, error)
	// counts lists the other numbers of arguments that are accepted, besides len(takes).
	counts []int
	// each means that the second argument is evaluated for each candidate of the first.
	each bool
}

func truth(holds bool) float64 {
	if holds {
		return 1
	}
	return 0
}

func unary(of func(x float64) float64) signature {
	return signature{takes: []Kind{Number}, gives: Number, of: func(x, _ float64) float64 { return of(x) }}
}

func binary(gives Kind, of func(x, y float64) float64) signature {
	return signature{takes: []Kind{Number, Number}, gives: gives, of: of}
}

func overList(second Kind, build func(list, each *Formula) *Formula) signature {
	return signature{takes: []Kind{List, second}, each: true, build: func(args []*Formula, _ *shape) (*Formula, error) { return build(args[0], args[1]), nil }}
}

var operators = map[string]signature{
	"+":   binary(Number, func(x, y float64) float64 { return x + y }),
	"-":   binary(Number, func(x, y float64) float64 { return x - y }),
	"*":   binary(Number, exact.Mul),
	"/":   binary(Number, func(x, y float64) float64 { return x / y }),
	"<":   binary(Condition, func(x, y float64) float64 { return truth(x < y) }),
	"<=":  binary(Condition, func(x, y float64) float64 { return truth(x <= y) }),
	"==":  binary(Condition, func(x, y float64) float64 { return truth(x == y) }),
	"!=":  binary(Condition, func(x, y float64) float64 { return truth(x < y || x > y) }), // NaN passes no cut
	">=":  binary(Condition, func(x, y float64) float64 { return truth(x >= y) }),
	">":   binary(Condition, func(x, y float64) float64 { return truth(x > y) }),
	"and": {takes: []Kind{Condition, Condition}, gives: Condition},
	"or":  {takes: []Kind{Condition, Condition}, gives: Condition},
}

var functions = map[string]signature{
	"not":      {takes: []Kind{Condition}, gives: Condition, of: func(x, _ float64) float64 { return 1 - x }},
	"negative": unary(func(x float64) float64 { return -x }),
	"abs":      unary(math.Abs),
	"sqrt":     unary(math.Sqrt),
	"sin":      unary(func(x float64) float64 { sin, _ := exact.Sincos(x); return sin }),
	"cos":      unary(func(x float64) float64 { _, cos := exact.Sincos(x); return cos }),
	"min":      binary(Number, func(x, y float64) float64 { return min(x, y) }),
	"max":      binary(Number, func(x, y float64) float64 { return max(x, y) }),

	"filter":  overList(Condition, filter),
	"any":     overList(Condition, func(l, c *Formula) *Formula { return apply(">=", Condition, length(filter(l, c)), number(1)) }),
	"none":    overList(Condition, func(l, c *Formula) *Formula { return apply("==", Condition, length(filter(l, c)), number(0)) }),
	"all":     overList(Condition, func(l, c *Formula) *Formula { return apply("==", Condition, length(filter(l, c)), length(l)) }),
	"sum":     {takes: []Kind{List, Number}, gives: Number, each: true},
	"highest": {takes: []Kind{List, Number}, gives: Number, each: true},
	"lowest":  {takes: []Kind{List, Number}, gives: Number, each: true},
	"count":   {takes: []Kind{List, Condition}, counts: []int{1}, each: true, build: count},
	"pairs":   {takes: []Kind{List, List, Number, Number}, counts: []int{2}, build: pairs},
	"cone":    {takes: []Kind{List, Number, Number}, build: cone},
}

func signatureOf(name string) (signature, bool) {
	if s, ok := operators[name]; ok {
		return s, true
	}
	s, ok := functions[name]
	return s, ok
}

func (p *Parser) call(name string, nodes []ast.Node, scope *shape) (_ *Formula, err error) {
	s, ok := signatureOf(name)
	if !ok {
		return nil, fmt.Errorf("no function %q; there are: %s", name, strings.Join(slices.Sorted(maps.Keys(functions)), ", "))
	}
	if len(nodes) != len(s.takes) && !slices.Contains(s.counts, len(nodes)) {
		return nil, fmt.Errorf("%s takes %q, not %d arguments", name, s.takes, len(nodes))
	}
	args := make([]*Formula, len(nodes))
	for i, n := range nodes {
		about := scope
		if s.each && i == 1 {
			about = args[0].shape
		}
		if args[i], err = p.want(s.takes[i], n, about); err != nil {
			return nil, err
		}
	}
	if s.build != nil {
		return s.build(args, scope)
	}
	return apply(name, s.gives, args...), nil
}

func filter(list, condition *Formula) *Formula {
	f := apply("filter", List, list, condition)
	f.shape = list.shape
	return f
}

func length(list *Formula) *Formula { return apply("count", Number, list) }

func count(args []*Formula, _ *shape) (*Formula, error) {
	if len(args) == 2 {
		return length(filter(args[0], args[1])), nil
	}
	return length(args[0]), nil
}

func pairs(args []*Formula, _ *shape) (*Formula, error) {
	if len(args) == 2 {
		args = append(args, number(0), number(0))
	}
	f := apply("pairs", List, args...)
	f.shape = &shape{slices.Clone(pairColumns)}
	for i, leg := range []string{"a.", "b."} {
		if _, ok := kinematicsOf(args[i].shape); !ok || args[i].source() == nil {
			return nil, errors.New("pairs takes an algorithm's candidates, with the columns eta, phi, and pt or et")
		}
		for _, name := range args[i].shape.columns {
			f.shape.columns = append(f.shape.columns, leg+name)
		}
	}
	if args[2].op != constant || args[3].op != constant {
		return nil, errors.New("the masses in pairs must be plain numbers")
	}
	return f, nil
}

// source is the algorithm's list from which a list takes its rows, or nil if they are pairs.
func (f *Formula) source() *Formula {
	switch f.op {
	case algorithm:
		return f
	case "pairs":
		return nil
	}
	return f.args[0].source()
}

func cone(args []*Formula, scope *shape) (*Formula, error) {
	if scope == nil {
		return nil, errors.New("a cone is around a candidate, as in any(muons, sum(cone(tracks, 0.01, 0.3), pt) < 2)")
	}
	for _, s := range []*shape{scope, args[0].shape} {
		if s.index("eta") < 0 || s.index("phi") < 0 {
			return nil, errors.New("a cone needs the columns eta and phi, at its centre and in its list")
		}
	}
	f := apply("cone", List, args...)
	f.shape, f.centre, f.free = args[0].shape, scope, true
	return f, nil
}
