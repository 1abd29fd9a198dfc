package formula

import (
	"errors"

	"github.com/expr-lang/expr/ast"
)

var (
	errBothWays = errors.New("a chain of comparisons points both ways; write a window as `low < x < high`, and anything else with `and`")
	errEmpty    = errors.New("a window is empty; write it as `low < x < high`")
)

// chainCheck looks for a chain of comparisons that nobody can have meant.
type chainCheck struct {
	err    error
	visits int
}

// maxVisits is far more nodes than a formula of MaxTerms has.
const maxVisits = 32 * MaxTerms

// checkChains also bounds the tree. A chain's middle term is in it twice, so each window inside another doubles the
// cost of walking or printing it.
func checkChains(tree *ast.Node) (err error) {
	var c chainCheck
	defer func() {
		if c.visits > maxVisits {
			_, err = recover(), errTooManyTerms
		}
	}()
	ast.Walk(tree, &c)
	return c.err
}

// Visit knows a chain by the term that the library's two comparisons share.
func (c *chainCheck) Visit(node *ast.Node) {
	if c.visits++; c.visits > maxVisits {
		panic(errTooManyTerms) // the library's walk has no other way out
	}
	and, ok := (*node).(*ast.BinaryNode)
	if !ok || and.Operator != "&&" {
		return
	}
	first, _ := and.Left.(*ast.BinaryNode)
	if first != nil && first.Operator == "&&" {
		first, _ = first.Right.(*ast.BinaryNode)
	}
	second, _ := and.Right.(*ast.BinaryNode)
	if first == nil || second == nil || first.Right != second.Left {
		return
	}
	low, lowKnown := literal(first.Left)
	high, highKnown := literal(second.Right)
	if first.Operator[0] == '>' {
		low, high = high, low
	}
	switch closed := len(first.Operator)+len(second.Operator) == len("<=<="); {
	case first.Operator[0] != second.Operator[0]:
		c.err = errBothWays
	case lowKnown && highKnown && (low > high || low == high && !closed):
		c.err = errEmpty
	}
}

// literal is the value of a node that is a plain number.
func literal(n ast.Node) (value float64, ok bool) {
	switch n := n.(type) {
	case *ast.IntegerNode:
		return float64(n.Value), true
	case *ast.FloatNode:
		return n.Value, true
	case *ast.UnaryNode:
		value, ok = literal(n.Node)
		return -value, ok && n.Operator == "-"
	}
	return 0, false
}
