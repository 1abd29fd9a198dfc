package monitor

import (
	"cmp"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// computedNames gives the alarms that an expression other than a string or one of this package's constants stands for.
// The expression "name" is a parameter of raiseIf and its like, whose calls are looked at in turn.
var computedNames = map[string][]string{
	"name":                       nil,
	"fault.name":                 {"board_silent", "board_garbled", "board_out_of_step"},
	`string(role) + "_silent"`:   {"readout_silent", "farm_silent", "store_silent", "control_silent"},
	"string(account.DeadTime)":   {"dead_time"},
	"string(account.Incomplete)": {"incomplete"},
	"string(account.Prescaled)":  {"prescaled"},
}

// sources is the package's code, without its tests.
type sources []*ast.File

func readSources() (files sources) {
	for _, path := range must(filepath.Glob("*.go")) {
		if !strings.HasSuffix(path, "_test.go") {
			files = append(files, must(parser.ParseFile(token.NewFileSet(), path, nil, 0)))
		}
	}
	return files
}

// constants has the text of each constant's value, by name.
func (s sources) constants() map[string]string {
	values := map[string]string{}
	for _, file := range s {
		for node := range ast.Preorder(file) {
			if spec, ok := node.(*ast.ValueSpec); ok {
				for i, value := range spec.Values {
					values[spec.Names[i].Name] = types.ExprString(value)
				}
			}
		}
	}
	return values
}

// nameIn returns the expression that names an alarm in a literal Alarm, or in a call that raises one.
func nameIn(node ast.Node) ast.Expr {
	switch node := node.(type) {
	case *ast.CompositeLit:
		for _, element := range node.Elts {
			if field, ok := element.(*ast.KeyValueExpr); ok && node.Type != nil && strings.HasSuffix(types.ExprString(node.Type), ".Alarm") && types.ExprString(field.Key) == "Name" {
				return field.Value
			}
		}
	case *ast.CallExpr:
		switch types.ExprString(node.Fun) {
		case "o.raiseIf":
			return node.Args[2]
		case "raise": // a rule's own shorthand
			return node.Args[0]
		}
	}
	return nil
}

func alarmNames(t *testing.T) (names []string) {
	files := readSources()
	constants := files.constants()
	for _, file := range files {
		for node := range ast.Preorder(file) {
			if nameIn(node) == nil {
				continue
			}
			text := types.ExprString(nameIn(node))
			if computed, ok := computedNames[text]; ok {
				names = append(names, computed...)
			} else if name, err := strconv.Unquote(cmp.Or(constants[text], text)); err == nil {
				names = append(names, name)
			} else {
				t.Errorf("add the alarms that %s stands for to computedNames", text)
			}
		}
	}
	return names
}

func TestTheManualHasAnEntryForEachAlarmAndNoOther(t *testing.T) {
	entry := regexp.MustCompile("### `(\\w+)`\n\n- \\*\\*Meaning:.+\n- \\*\\*Cost:.+\n- \\*\\*What to do:.+\n")
	var described []string
	for _, match := range entry.FindAllStringSubmatch(string(must(os.ReadFile("../../docs/alarms.md"))), -1) {
		described = append(described, match[1])
	}
	raised := alarmNames(t)
	for _, name := range raised {
		if !slices.Contains(described, name) {
			t.Errorf("docs/alarms.md does not say what %s means, what it costs and what to do", name)
		}
	}
	for _, name := range described {
		if !slices.Contains(raised, name) {
			t.Errorf("docs/alarms.md describes %s, which is never raised", name)
		}
	}
}
