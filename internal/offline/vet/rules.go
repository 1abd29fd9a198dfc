package vet

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
	"strings"
)

const fused = "some processors fuse a product with the sum that it goes into; round it first, as in float64(x*y) + z"

const unordered = "a map's order differs from one time to the next; range over slices.Sorted(maps.Keys(m))"

// inMapOrder is the functions that give a map's entries in its own order.
var inMapOrder = strings.Fields("maps.All maps.Keys maps.Values reflect.MapKeys reflect.MapRange sync.Range")

// forgetOrder is the functions whose result does not depend on the order of their argument.
var forgetOrder = strings.Fields("slices.Sorted maps.Collect maps.Insert")

// exactMath is the functions of package math whose results IEEE 754 defines.
var exactMath = strings.Fields(`Abs Ceil Dim FMA Float32frombits Float64frombits Floor Frexp Ilogb Inf IsInf IsNaN Ldexp Logb
	Max Min Mod Modf NaN Nextafter Nextafter32 Pow10 Remainder Round RoundToEven Sqrt Trunc`)

// rules judges the nodes of one package.
type rules struct {
	*types.Info
	// products holds the variables, fields and parameters that are given an unrounded product somewhere in the package,
	// themselves or in an element. The compiler can fuse operations across an assignment, or a call that it inlines.
	products map[types.Object]bool
	// sorted holds the names of functions whose results go straight to one of forgetOrder.
	sorted map[*ast.Ident]bool
}

func newRules(info *types.Info, files []*ast.File) rules {
	r := rules{info, map[types.Object]bool{}, map[*ast.Ident]bool{}}
	for known := -1; known < len(r.products); { // a product may be handed on by code that comes before it
		known = len(r.products)
		for _, file := range files {
			for n := range ast.Preorder(file) {
				r.learn(n)
			}
		}
	}
	return r
}

func (r rules) learn(n ast.Node) {
	switch n := n.(type) {
	case *ast.AssignStmt:
		for i := range min(len(n.Lhs), len(n.Rhs)) {
			r.note(r.variable(n.Lhs[i]), r.isProduct(n.Rhs[i]) || n.Tok == token.MUL_ASSIGN && r.is(n.Lhs[i], types.IsFloat))
		}
	case *ast.ValueSpec:
		for i := range min(len(n.Names), len(n.Values)) {
			r.note(r.variable(n.Names[i]), r.isProduct(n.Values[i]))
		}
	case *ast.RangeStmt:
		r.note(r.variable(n.Value), r.isProduct(n.X))
	case *ast.CompositeLit:
		if fields, ok := r.TypeOf(n).Underlying().(*types.Struct); ok {
			for i, e := range n.Elts {
				if keyed, ok := e.(*ast.KeyValueExpr); ok {
					r.note(r.variable(keyed.Key), r.isProduct(keyed.Value))
				} else {
					r.note(fields.Field(i).Origin(), r.isProduct(e))
				}
			}
		}
	case *ast.CallExpr:
		r.learnCall(n)
	}
}

func (r rules) learnCall(call *ast.CallExpr) {
	signature, ok := r.TypeOf(call.Fun).(*types.Signature)
	if !ok || signature.Params().Len() == 0 {
		return
	}
	callee := r.Uses[nameOf(call.Fun)]
	if f, ok := callee.(*types.Func); ok && f.Signature().Params().Len() == signature.Params().Len() {
		signature = f.Origin().Signature() // the parameters that a generic function's body uses
	}
	for i, argument := range call.Args {
		r.note(signature.Params().At(min(i, signature.Params().Len()-1)), r.isProduct(argument))
		if inner, ok := ast.Unparen(argument).(*ast.CallExpr); ok && slices.Contains(forgetOrder, standardName(callee)) {
			r.sorted[nameOf(inner.Fun)] = true
		}
	}
}

func (r rules) note(variable types.Object, isProduct bool) {
	if variable != nil && isProduct {
		r.products[variable] = true
	}
}

// nameOf is the name of what an expression refers to, or takes an element or instance of. It is nil if there is none.
func nameOf(e ast.Expr) *ast.Ident {
	switch e := ast.Unparen(e).(type) {
	case *ast.Ident:
		return e
	case *ast.SelectorExpr:
		return e.Sel
	case *ast.IndexExpr:
		return nameOf(e.X)
	case *ast.IndexListExpr:
		return nameOf(e.X)
	case *ast.SliceExpr:
		return nameOf(e.X)
	case *ast.StarExpr:
		return nameOf(e.X)
	}
	return nil
}

func (r rules) variable(e ast.Expr) types.Object {
	if v, ok := r.ObjectOf(nameOf(e)).(*types.Var); ok {
		return v.Origin()
	}
	return nil
}

// standardName is like "maps.Keys" for a function or method of Go's own library.
func standardName(object types.Object) string {
	if _, isFunction := object.(*types.Func); !isFunction || object.Pkg() == nil {
		return ""
	}
	return strings.TrimPrefix(object.Pkg().Path(), "golang.org/x/exp/") + "." + object.Name()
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
	case *ast.KeyValueExpr:
		return r.isProduct(e.Value)
	case *ast.CompositeLit:
		_, byField := r.TypeOf(e).Underlying().(*types.Struct)
		return !byField && slices.ContainsFunc(e.Elts, r.isProduct)
	case *ast.CallExpr:
		return r.Uses[nameOf(e.Fun)] == types.Universe.Lookup("append") && slices.ContainsFunc(e.Args, r.isProduct)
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
			return unordered
		}
	case *ast.Ident:
		if slices.Contains(inMapOrder, standardName(r.Uses[n])) && !r.sorted[n] {
			return unordered
		}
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
	case strings.HasPrefix(from, "math/rand"), from == "crypto/rand", from == "hash/maphash":
		return name + " is random, or remembers earlier events; hash the event's ID"
	}
	return ""
}
