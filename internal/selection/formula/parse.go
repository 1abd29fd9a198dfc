package formula

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/expr-lang/expr/ast"
	"github.com/expr-lang/expr/file"
	"github.com/expr-lang/expr/parser"
)

// Parser turns the texts of one menu into formulas.
type Parser struct {
	columnsOf   func(algorithm string) ([]string, error)
	definitions map[string]ast.Node
	lists       map[string]*Formula // of algorithms
	expanded    map[expansion]*Formula
	expanding   []string
	conditions  map[expansion]*Formula // by their text
}

// expansion is a definition as it reads where it is used, since it may name columns.
type expansion struct {
	name  string
	scope *shape
}

// NewParser takes the source of each algorithm's columns.
func NewParser(columnsOf func(algorithm string) ([]string, error)) *Parser {
	return &Parser{
		columnsOf: columnsOf, definitions: map[string]ast.Node{}, lists: map[string]*Formula{},
		expanded: map[expansion]*Formula{}, conditions: map[expansion]*Formula{},
	}
}

// Define gives a text a name. Only its syntax is checked until it is used.
func (p *Parser) Define(name, text string) (err error) {
	p.definitions[name], err = syntax(text)
	return err
}

// Condition reads a statement about an event.
func (p *Parser) Condition(text string) (*Formula, error) {
	f, err := p.read(text, nil)
	if err == nil && len(f.algorithms) == 0 {
		return nil, errors.New("it names no algorithm, so it is the same for every event")
	}
	return f, err
}

// Cut reads a statement about one candidate of an algorithm.
func (p *Parser) Cut(algorithm, text string) (*Formula, error) {
	list, err := p.algorithm(algorithm)
	if err != nil {
		return nil, err
	}
	return p.read(text, list.shape)
}

// AtLeast holds if so many of an algorithm's candidates pass all the cuts, of which there must be one.
func (p *Parser) AtLeast(count int, algorithm string, cuts []*Formula) *Formula {
	slices.SortFunc(cuts, func(a, b *Formula) int { return cmp.Compare(a.text, b.text) })
	all := cuts[0]
	for _, cut := range cuts[1:] {
		all = apply("and", Condition, all, cut)
	}
	return apply(">=", Condition, length(filter(p.lists[algorithm], all)), number(float64(count)))
}

func (p *Parser) read(text string, scope *shape) (*Formula, error) {
	key := expansion{text, scope}
	if f := p.conditions[key]; f != nil {
		return f, nil
	}
	tree, err := syntax(text)
	if err == nil {
		p.conditions[key], err = p.want(Condition, tree, scope)
	}
	return p.conditions[key], err
}

func syntax(text string) (ast.Node, error) {
	const maxBytes = 4096
	if len(text) > maxBytes {
		return nil, fmt.Errorf("an expression may have at most %d characters", maxBytes)
	}
	tree, err := parser.Parse(text)
	if at, ok := errors.AsType[*file.Error](err); ok {
		return nil, fmt.Errorf("%s, at character %d", at.Message, at.From+1)
	} else if err != nil {
		return nil, err
	}
	return tree.Node, nil
}

// want translates a node that must be of a kind. scope is the candidate that it is about, or nil.
func (p *Parser) want(kind Kind, n ast.Node, scope *shape) (*Formula, error) {
	f, err := p.translate(n, scope, kind)
	switch {
	case err != nil:
		return nil, err
	case f.terms > MaxTerms:
		return nil, fmt.Errorf("it has more than %d terms, with its definitions written out", MaxTerms)
	case f.kind != kind:
		return nil, fmt.Errorf("`%s` is %s, where %s is needed", n, f.kind, kind)
	}
	return f, nil
}

func (p *Parser) translate(n ast.Node, scope *shape, wanted Kind) (*Formula, error) {
	switch n := n.(type) {
	case *ast.IntegerNode:
		return number(float64(n.Value)), nil
	case *ast.FloatNode:
		return number(n.Value), nil
	case *ast.PredicateNode:
		return p.translate(n.Node, scope, wanted)
	case *ast.IdentifierNode:
		return p.name(n.Value, scope, wanted)
	case *ast.MemberNode:
		if _, ok := n.Property.(*ast.StringNode); ok {
			return columnOf(scope, strings.TrimPrefix(n.String(), "."))
		}
	case *ast.UnaryNode:
		if op, ok := map[string]string{"not": "not", "!": "not", "-": "negative"}[n.Operator]; ok {
			return p.call(op, []ast.Node{n.Node}, scope)
		}
	case *ast.BinaryNode:
		op := cmp.Or(map[string]string{"&&": "and", "||": "or"}[n.Operator], n.Operator)
		if power, ok := n.Right.(*ast.IntegerNode); ok && power.Value == 2 && (op == "**" || op == "^") {
			return p.call("*", []ast.Node{n.Left, n.Left}, scope)
		} else if _, ok := operators[op]; ok {
			return p.call(op, []ast.Node{n.Left, n.Right}, scope)
		}
	case *ast.BuiltinNode:
		return p.call(n.Name, n.Arguments, scope)
	case *ast.CallNode:
		return p.call(n.Callee.String(), n.Arguments, scope)
	}
	return nil, fmt.Errorf("a menu cannot say `%s`", n)
}

func number(value float64) *Formula {
	return &Formula{op: constant, kind: Number, value: value, terms: 1, text: strconv.FormatFloat(value, 'g', -1, 64)}
}

// name is a definition, an algorithm or a column. Definitions come first, so that
// a later program's new algorithm or column cannot change a stored menu.
func (p *Parser) name(name string, scope *shape, wanted Kind) (*Formula, error) {
	switch {
	case p.definitions[name] != nil:
		return p.expand(name, scope, wanted)
	case wanted == List || scope == nil:
		return p.algorithm(name)
	}
	return columnOf(scope, name)
}

func (p *Parser) expand(name string, scope *shape, wanted Kind) (*Formula, error) {
	if scope != nil && scope.index(name) >= 0 {
		return nil, fmt.Errorf("%s is both a definition and a column here; rename the definition", name)
	}
	if f := cmp.Or(p.expanded[expansion{name, nil}], p.expanded[expansion{name, scope}]); f != nil {
		return f, nil
	}
	if slices.Contains(p.expanding, name) {
		return nil, errors.New("it is defined by itself")
	}
	p.expanding = append(p.expanding, name)
	f, err := p.translate(p.definitions[name], scope, wanted)
	if p.expanding = p.expanding[:len(p.expanding)-1]; err != nil {
		return nil, fmt.Errorf("in %s: %w", name, err)
	}
	if !f.free {
		scope = nil
	}
	p.expanded[expansion{name, scope}] = f
	return f, nil
}

func (p *Parser) algorithm(name string) (*Formula, error) {
	if p.lists[name] == nil {
		columns, err := p.columnsOf(name)
		if err != nil {
			return nil, err
		}
		p.lists[name] = &Formula{op: algorithm, kind: List, shape: &shape{columns}, terms: 1, text: name, algorithms: []string{name}}
	}
	return p.lists[name], nil
}

func columnOf(scope *shape, name string) (*Formula, error) {
	if scope == nil {
		return nil, fmt.Errorf("%s is of no candidate here; write it as in any(LIST, %[1]s > 1)", name)
	}
	at := scope.index(name)
	if at < 0 {
		return nil, fmt.Errorf("no column %q; the columns are: %s", name, strings.Join(scope.columns, ", "))
	}
	return &Formula{op: column, kind: Number, column: at, terms: 1, text: "." + name, free: true}, nil
}
