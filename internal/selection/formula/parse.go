package formula

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/expr-lang/expr/ast"
	"github.com/expr-lang/expr/file"
	"github.com/expr-lang/expr/parser"
)

// Parser turns the texts of one menu into formulas.
type Parser struct {
	// Stored means that an earlier program accepted the menu, so that its texts must keep the
	// meaning which they had then. What is now refused goes into Dropped instead.
	Stored bool
	// Dropped describes each part of a stored text that its formula leaves out.
	Dropped []string

	terms       int // of all formulas so far, and of the work of reading them
	columnsOf   func(algorithm string) ([]string, error)
	definitions map[string]ast.Node
	lists       map[string]*Formula // of algorithms
	expanded    map[expansion]*Formula
	expanding   []string
	depth       int                    // of the term that is being translated
	conditions  map[expansion]*Formula // by their text
	parts       map[part]*Formula
}

// expansion identifies a definition at one place of use. The place matters, since a definition may name columns.
type expansion struct {
	name  string
	scope *shape
}

// NewParser takes the source of each algorithm's columns.
func NewParser(columnsOf func(algorithm string) ([]string, error)) *Parser {
	return &Parser{
		columnsOf: columnsOf, definitions: map[string]ast.Node{}, lists: map[string]*Formula{},
		expanded: map[expansion]*Formula{}, conditions: map[expansion]*Formula{}, parts: map[part]*Formula{},
	}
}

// Define gives a text a name. Only its syntax is checked until it is used.
func (p *Parser) Define(name, text string) (err error) {
	p.definitions[name], err = p.syntax(text)
	return err
}

// Defines reports whether a name has been given to a text.
func (p *Parser) Defines(name string) bool { return p.definitions[name] != nil }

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

// AtLeast returns the condition that at least count of an algorithm's candidates pass all the cuts. There must be at
// least one cut.
func (p *Parser) AtLeast(count int, algorithm string, cuts []*Formula) *Formula {
	slices.SortFunc(cuts, func(a, b *Formula) int { return cmp.Compare(a.String(), b.String()) })
	all := cuts[0]
	for _, cut := range cuts[1:] {
		all = apply("and", Condition, all, cut)
	}
	return p.share(apply(">=", Condition, length(filter(p.lists[algorithm], all)), number(float64(count))))
}

func (p *Parser) read(text string, scope *shape) (*Formula, error) {
	key := expansion{text, scope}
	if p.conditions[key] == nil {
		tree, err := p.syntax(text)
		if err == nil {
			p.conditions[key], err = p.want(Condition, tree, scope)
		}
		if err != nil {
			return nil, err
		}
	}
	if p.terms += p.conditions[key].terms; p.terms > MaxMenuTerms && !p.Stored {
		return nil, fmt.Errorf("the menu's formulas have more than %d terms in all, with their definitions written out", MaxMenuTerms)
	}
	return p.conditions[key], nil
}

// lineComment matches a `//` comment, which the library would drop. It also matches closed `/* */` comments, so that a
// `//` inside one is skipped.
var lineComment = regexp.MustCompile(`(?s:/\*.*?\*/)|(//.*)`)

func (p *Parser) syntax(text string) (ast.Node, error) {
	const maxBytes = 4096
	if len(text) > maxBytes {
		return nil, fmt.Errorf("an expression may have at most %d characters", maxBytes)
	}
	// YAML folds a formula's lines into one, so such a comment would take all the lines after it.
	for _, match := range lineComment.FindAllStringSubmatch(text, -1) {
		if dropped := match[1]; dropped != "" && !p.Stored {
			return nil, errors.New("`//` would drop all that follows it; divide with `/`, and write a comment as `/* ... */`")
		} else if dropped != "" {
			p.Dropped = append(p.Dropped, fmt.Sprintf("a formula ignores `%.200s`", dropped))
		}
	}
	tree, err := parser.Parse(text)
	if at, ok := errors.AsType[*file.Error](err); ok {
		return nil, fmt.Errorf("%s, at character %d", at.Message, at.From+1)
	} else if err != nil {
		return nil, err
	}
	if err := checkChains(&tree.Node); err != nil && !p.Stored {
		return nil, err
	} else if err != nil {
		p.Dropped = append(p.Dropped, fmt.Sprintf("in `%.200s`, %v", text, err))
	}
	return tree.Node, nil
}

var errTooManyTerms = fmt.Errorf("it has more than %d terms, with its definitions written out", MaxTerms)

// want translates a node that must be of a kind. scope is the candidate that it is about, or nil.
func (p *Parser) want(kind Kind, n ast.Node, scope *shape) (*Formula, error) {
	if p.depth > MaxTerms { // each level is a term, and the stack would overflow long before the last was counted
		return nil, errTooManyTerms
	}
	p.depth++
	f, err := p.translate(n, scope, kind)
	switch p.depth--; {
	case err != nil:
		return nil, err
	case f.terms > MaxTerms:
		return nil, errTooManyTerms
	case f.kind != kind:
		return nil, fmt.Errorf("`%s` is %s, where %s is needed", n, f.kind, kind)
	}
	return p.share(f), nil
}

// part is the key by which equal formulas are shared.
type part struct {
	op, text string
	column   int
	centre   *shape
	args     [4]*Formula
}

// share gives the menu's one copy of a formula. Lines mostly differ in a threshold
// or two, so this makes a large menu several times smaller in memory.
func (p *Parser) share(f *Formula) *Formula {
	if f.shared {
		return f
	}
	key := part{op: f.op, text: f.text, column: f.column, centre: f.centre}
	for i, arg := range f.args {
		f.args[i] = p.share(arg)
		key.args[i] = f.args[i]
	}
	if p.parts[key] == nil {
		p.parts[key], f.shared = f, true
	}
	return p.parts[key]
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

// name resolves a name to a definition, an algorithm or a column. Definitions come first, so that a later program's new
// algorithm or column cannot change a stored menu.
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
	if p.terms++; len(p.expanding) == maxDepth && !p.Stored {
		return nil, fmt.Errorf("definitions may be nested at most %d deep", maxDepth)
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
