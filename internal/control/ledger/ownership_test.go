package ledger

import (
	"go/ast"
	"go/token"
	"go/types"
	"slices"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"
)

// A segment's fields are exported, since nearly every rule reads them. This test takes the compiler's place in keeping
// other packages from writing them.
func TestOnlyTheTrackerChangesASegment(t *testing.T) {
	if testing.Short() {
		t.Skip("it reads the ledger's source")
	}
	loaded, err := packages.Load(&packages.Config{Mode: packages.LoadSyntax}, "./...", "./testdata/intruder")
	if err != nil || packages.PrintErrors(loaded) > 0 {
		t.Fatal("the source cannot be read:", err)
	}
	intrusions := 0
	for _, p := range loaded {
		if p.Name == "tracker" {
			continue
		}
		for _, file := range p.Syntax {
			for node := range ast.Preorder(file) {
				switch {
				case !changesASegment(p.TypesInfo, node):
				case p.Name == "intruder":
					intrusions++
				default:
					t.Errorf("%v changes a segment or its copies. Give that change a name in package tracker", p.Fset.Position(node.Pos()))
				}
			}
		}
	}
	if intrusions != 10 {
		t.Errorf("%d of the 10 changes in testdata/intruder were noticed", intrusions)
	}
}

func changesASegment(info *types.Info, node ast.Node) bool {
	owned := func(e ast.Expr) bool { return partOfASegment(info, e) }
	switch node := node.(type) {
	case *ast.AssignStmt:
		return slices.ContainsFunc(node.Lhs, owned)
	case *ast.IncDecStmt:
		return owned(node.X)
	case *ast.UnaryExpr:
		return node.Op == token.AND && owned(node.X)
	case *ast.CompositeLit:
		return isSegmentOrCopy(info.TypeOf(node))
	case *ast.CallExpr:
		return slices.Contains([]string{"delete", "clear"}, types.ExprString(node.Fun)) && owned(node.Args[0])
	case *ast.SelectorExpr: // a method that can change a field, such as a set or the embedded record
		chosen := info.Selections[node]
		if chosen == nil || chosen.Kind() != types.MethodVal {
			return false
		}
		receiver := chosen.Obj().(*types.Func).Signature().Recv().Type()
		_, canChange := receiver.(*types.Pointer)
		_, isShared := chosen.Recv().(*types.Pointer)
		return canChange && !isSegmentOrCopy(receiver) && (isSegmentOrCopy(chosen.Recv()) || !isShared && owned(node.X))
	}
	return false
}

// partOfASegment reports whether an expression names something inside a segment or a copy, or a store's lists of segments.
// An offer is the working state of a claim, and a store has its own life, so neither is inside the segment that points at it.
func partOfASegment(info *types.Info, e ast.Expr) bool {
	switch e := ast.Unparen(e).(type) {
	case *ast.IndexExpr:
		return partOfASegment(info, e.X)
	case *ast.StarExpr:
		return isSegmentOrCopy(info.TypeOf(e)) || partOfASegment(info, e.X)
	case *ast.SelectorExpr:
		switch trackerType(info.TypeOf(e.X)) {
		case "Segment", "Copy":
			return true
		case "Store":
			return e.Sel.Name == "Held" || e.Sel.Name == "Copying"
		case "Offer":
			return false
		}
		return partOfASegment(info, e.X)
	}
	return false
}

func isSegmentOrCopy(t types.Type) bool {
	return trackerType(t) == "Segment" || trackerType(t) == "Copy"
}

// trackerType returns the name of a type of package tracker, or of the one that a pointer points at, or else "".
func trackerType(t types.Type) string {
	if pointer, ok := t.(*types.Pointer); ok {
		t = pointer.Elem()
	}
	if named, ok := t.(*types.Named); ok && named.Obj().Pkg() != nil && strings.HasSuffix(named.Obj().Pkg().Path(), "/ledger/tracker") {
		return named.Obj().Name()
	}
	return ""
}
