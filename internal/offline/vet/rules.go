package vet

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
	"strings"
)

const fused = "some processors fuse a product with the sum that it goes into; round it first, as in float64(x*y) + z"

// exactMath is the functions of package math whose results IEEE 754 defines.
var exactMath = strings.Fields(`Abs Ceil Dim FMA Float32frombits Float64frombits Floor Frexp Ilogb Inf IsInf IsNaN Ldexp Logb
	Max Min Mod Modf NaN Nextafter Nextafter32 Pow10 Remainder Round RoundToEven Sqrt Trunc`)

// rules judges the nodes of one file.
type rules struct {
	*types.Info
	// products holds the variables and fields that are assigned an unrounded product somewhere in the file. The
	// compiler can fuse operations across such an assignment.
	products map[types.Object]bool
}

func newRules(info *types.Info, file *ast.File) rules {
	r := rules{info, map[types.Object]bool{}}
	for n := range ast.Preorder(file) {
		switch n := n.(type) {
		case *ast.AssignStmt:
			for i := range min(len(n.Lhs), len(n.Rhs)) {
				r.note(n.Lhs[i], r.isProduct(n.Rhs[i]) || n.Tok == token.MUL_ASSIGN && r.is(n.Lhs[i], types.IsFloat))
			}
		case *ast.ValueSpec:
			for i := range min(len(n.Names), len(n.Values)) {
				r.note(n.Names[i], r.isProduct(n.Values[i]))
			}
		}
	}
	return r
}

func (r rules) note(variable ast.Expr, isProduct bool) {
	if object := r.variable(variable); object != nil && isProduct {
		r.products[object] = true
	}
}

func (r rules) variable(e ast.Expr) types.Object {
	switch e := e.(type) {
	case *ast.Ident:
		return r.ObjectOf(e)
	case *ast.SelectorExpr:
		return r.ObjectOf(e.Sel)
	}
	return nil
}

// is reports whether an expression is not a constant, and can have the given kind of basic type.
func (r rules) is(e ast.Expr, kind types.BasicInfo) bool {
	return r.Types[e].Value == nil && canBe(r.TypeOf(e), kind)
}

func canBe(t types.Type, kind types.BasicInfo) bool {
	if t == nil {
		return false
	}
	switch t := t.Underlying().(type) {
	case *types.Basic:
		return t.Info()&kind != 0
	case *types.Interface: // the constraint of a type parameter
		return slices.ContainsFunc(slices.Collect(t.EmbeddedTypes()), func(t types.Type) bool { return canBe(t, kind) })
	case *types.Union:
		return slices.ContainsFunc(slices.Collect(t.Terms()), func(t *types.Term) bool { return canBe(t.Type(), kind) })
	}
	return false
}

func (r rules) isProduct(e ast.Expr) bool {
	switch e := ast.Unparen(e).(type) {
	case *ast.UnaryExpr:
		return r.isProduct(e.X)
	case *ast.BinaryExpr:
		return e.Op == token.MUL && r.is(e, types.IsFloat|types.IsComplex)
	default:
		return r.products[r.variable(e)]
	}
}

// problem is what is wrong with a node, or empty.
func (r rules) problem(n ast.Node) string {
	switch n := n.(type) {
	case *ast.CallExpr:
		if callee := r.Types[n.Fun]; callee.IsType() && canBe(callee.Type, types.IsInteger) && r.is(n.Args[0], types.IsFloat) {
			return "NaN, or a float out of range, converts to an integer that depends on the processor; use trigger.Int or trigger.Bin"
		}
	case *ast.BinaryExpr:
		if (n.Op == token.ADD || n.Op == token.SUB) && (r.isProduct(n.X) || r.isProduct(n.Y)) {
			return fused
		}
	case *ast.AssignStmt:
		if (n.Tok == token.ADD_ASSIGN || n.Tok == token.SUB_ASSIGN) && (r.isProduct(n.Lhs[0]) || r.isProduct(n.Rhs[0])) {
			return fused
		}
	case *ast.ReturnStmt:
		if slices.ContainsFunc(n.Results, r.isProduct) {
			return "once this function is inlined, " + fused
		}
	case *ast.RangeStmt:
		if _, isMap := r.TypeOf(n.X).Underlying().(*types.Map); isMap {
			return "a map's order differs from one time to the next; range over slices.Sorted(maps.Keys(m))"
		}
	case *ast.Ident:
		return problemOfUsing(r.Uses[n])
	}
	return ""
}

func problemOfUsing(object types.Object) string {
	if object == nil || object.Pkg() == nil {
		return ""
	}
	_, isFunction := object.(*types.Func)
	from, name := object.Pkg().Path(), object.Pkg().Name()+"."+object.Name()
	switch {
	case from == kestrel+"/event" && (object.Name() == "Data" || object.Name() == "Memory"):
		return "an event's " + object.Name() + " is not for algorithms; use Payload or Fragment"
	case !isFunction:
	case slices.Contains([]string{"math.Signbit", "math.Copysign", "math.Float64bits", "math.Float32bits"}, name):
		return name + " shows a NaN's sign, which depends on the processor; use trigger.Sign or math.IsNaN"
	case from == "math" && !slices.Contains(exactMath, object.Name()), from == "math/cmplx":
		return name + " gives other bits on other processors"
	case name == "time.Now", name == "time.Since", name == "time.Until":
		return name + " reads the clock; use the event's BeamTime"
	case strings.HasPrefix(from, "math/rand"), from == "crypto/rand":
		return name + " is random, or remembers earlier events; hash the event's ID"
	}
	return ""
}
