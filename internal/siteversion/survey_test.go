package siteversion

// This file reads the source, and lists the *shape* of everything that Kestrel stores or sends between nodes: each field of
// each such type, the values of their enumerations, and the constants that name formats, records and calls.

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/constant"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"
	"golang.org/x/tools/go/types/typeutil"
)

const modulePath = "valmont.example/kestrel/"

func shortPath(path string) string {
	return strings.TrimPrefix(strings.TrimPrefix(path, modulePath), "internal/")
}

// Packages are named by their path under internal/, and types and functions as in "proto/wire.Hello".
var (
	// leftOut has the packages that store nothing on a site, and send nothing from one node to another.
	leftOut = regexp.MustCompile(`^(harness|launch|monitor/(web|view)|offline/(audit|capacity|export$|lumi|replay|trial|vet)|selection/(sandbox|sealing)|site/yamlfile)|test$|openapi`)
	// encodesArgument has the functions, besides those of encoding/json, that turn an argument into JSON or read it from that.
	encodesArgument = regexp.MustCompile(`^(control/ledger/persist\.(MustJSON|DecodeRecord)|monitor/logbook\.(Keep|encode)|monitor/histograms\.encode)$`)
	// encodesTypeArgument has the generic functions and types that do so with their type arguments.
	encodesTypeArgument = regexp.MustCompile(`^(control/ledger\.loads|monitor/logbook\.ring|proto/wire\.(Read)?JSON|proto/rpc\.Call)$`)
	// inYAML has the types that are stored as YAML.
	inYAML = regexp.MustCompile(`^(selection/release\.Manifest|site/scenario\.Scenario|site/sitefile\.document)$`)
	// inBinary has the types that have encoders of their own.
	inBinary = regexp.MustCompile(`^(proto/(store)?wire\.[A-Z]\w*|format/parcel\.Parcel|format/segment\.(Kind|recordType)|control/ledger/tracker\.Record|control/pagefile\.Entry)$`)
	// numbersAFormat and namesARecord match the names of constants. The second applies only to strings.
	numbersAFormat = regexp.MustCompile(`(?i)(magic|version|protocol|format)$`)
	namesARecord   = regexp.MustCompile(`(Prefix|Suffix|Key|Head|[hH]eader|Folder|Dir|File|Path)$`)
)

// shape has a line for each part of a format. The key is its name, such as "control/ledger/persist.Head.term(json)", and the value says
// what it is, such as "uint64".
type shape map[string]string

type survey struct {
	found shape
	seen  map[string]bool
}

func shortName(o types.Object) string {
	if o == nil || o.Pkg() == nil {
		return ""
	}
	return shortPath(o.Pkg().Path()) + "." + o.Name()
}

// surveySource returns the shape of this checkout.
func surveySource(t *testing.T) shape {
	s := survey{shape{}, map[string]bool{}}
	for _, p := range loadSource(t) {
		if leftOut.MatchString(shortPath(p.PkgPath)) {
			continue
		} else if len(p.Errors) > 0 {
			t.Fatal(p.Errors)
		}
		s.declarations(p.Types)
		for _, file := range p.Syntax {
			for node := range ast.Preorder(file) {
				s.use(p, node)
			}
		}
	}
	return s.found
}

// loadSource checks the types of the packages under internal/. It compiles nothing, and skips the bodies of all other
// packages' functions, so it takes seconds even with an empty build cache.
func loadSource(t *testing.T) []*packages.Package {
	internal, err := filepath.Abs("..")
	if err != nil {
		t.Fatal(err)
	}
	parse := func(files *token.FileSet, path string, text []byte) (*ast.File, error) {
		file, err := parser.ParseFile(files, path, text, parser.SkipObjectResolution)
		if err != nil || strings.HasPrefix(path, internal) {
			return file, err
		}
		for _, declaration := range file.Decls {
			if function, ok := declaration.(*ast.FuncDecl); ok {
				function.Body = nil
			}
		}
		return file, nil
	}
	loaded, err := packages.Load(&packages.Config{Mode: packages.LoadAllSyntax, Dir: internal, ParseFile: parse}, "./...")
	if err != nil {
		t.Fatal(err)
	}
	return loaded
}

func (s survey) declarations(p *types.Package) {
	for _, name := range p.Scope().Names() {
		switch o := p.Scope().Lookup(name).(type) {
		case *types.Const:
			if numbersAFormat.MatchString(name) || namesARecord.MatchString(name) && o.Val().Kind() == constant.String {
				s.found[shortName(o)] = "const " + o.Val().ExactString()
			}
		case *types.TypeName:
			if inYAML.MatchString(shortName(o)) {
				s.walk("yaml", "", o.Type())
			} else if inBinary.MatchString(shortName(o)) && !strings.HasSuffix(name, "Error") && name != "Handler" {
				s.walk("binary", "", o.Type())
			}
		}
	}
}

// use looks at one node of a package's syntax for types that are turned into JSON.
func (s survey) use(p *packages.Package, node ast.Node) {
	here := shortPath(p.PkgPath)
	switch node := node.(type) {
	case *ast.CallExpr:
		callee := shortName(typeutil.Callee(p.TypesInfo, node))
		if strings.HasPrefix(callee, "encoding/json.") && !strings.HasPrefix(callee, "encoding/json.New") || encodesArgument.MatchString(callee) {
			for _, argument := range node.Args {
				s.walk("json", here+".struct", p.TypesInfo.TypeOf(argument))
			}
		}
	case *ast.Ident:
		if instance, ok := p.TypesInfo.Instances[node]; ok && encodesTypeArgument.MatchString(shortName(p.TypesInfo.Uses[node])) {
			for argument := range instance.TypeArgs.Types() {
				s.walk("json", here+".struct", argument)
				if here == "proto/userapi" {
					break // a reply to a user may gain fields at any time, since nothing keeps it
				}
			}
		}
	case *ast.BasicLit:
		if here == "proto/nodeapi" && strings.HasPrefix(node.Value, `"/v`) {
			s.found[here+".call"+strings.Trim(node.Value, `"`)] = "call"
		}
	}
}

// walk lists a type, and the types that it is made of. name stands for a struct that has no name of its own.
func (s survey) walk(encoding, name string, t types.Type) {
	switch t := types.Unalias(t).(type) {
	case *types.Named:
		s.named(encoding, t)
	case *types.Struct:
		for i := range t.NumFields() {
			s.field(encoding, name, t.Field(i), reflect.StructTag(t.Tag(i)).Get(encoding))
		}
	case *types.Map:
		s.walk(encoding, name, t.Key())
		s.walk(encoding, name, t.Elem())
	case interface{ Elem() types.Type }: // a pointer, slice or array
		s.walk(encoding, name, t.Elem())
	}
}

func (s survey) named(encoding string, t *types.Named) {
	name, p := shortName(t.Obj()), t.Obj().Pkg()
	if p == nil || !strings.HasPrefix(p.Path(), modulePath) || s.seen[encoding+t.String()] {
		return
	}
	s.seen[encoding+t.String()] = true
	for argument := range t.TypeArgs().Types() {
		s.walk(encoding, name, argument)
	}
	s.walk(encoding, name, t.Origin().Underlying())
	if _, isStruct := t.Underlying().(*types.Struct); isStruct || name == "siteversion.Version" {
		return
	}
	s.found[name] = "type " + typeText(t.Origin().Underlying())
	for _, other := range p.Scope().Names() {
		if c, ok := p.Scope().Lookup(other).(*types.Const); ok && types.Identical(c.Type(), t) {
			s.found[shortName(c)] = "const " + c.Val().ExactString()
		}
	}
}

func (s survey) field(encoding, owner string, field *types.Var, tag string) {
	if tag == "-" || !field.Exported() && !field.Embedded() {
		return
	}
	key, options, _ := strings.Cut(tag, ",")
	name, what := owner+"."+cmp.Or(key, field.Name()), typeText(field.Type())
	if strings.Contains(options, "omit") {
		what += optional
	} else if key == "" && field.Embedded() && encoding != "binary" {
		what += embedded
	}
	s.found[fmt.Sprintf("%s(%s)", name, encoding)] = what
	s.walk(encoding, name, field.Type())
}

// These end the line of a field that is left out while it is zero, and of one that only stands for its type's fields.
const optional, embedded = ", optional", ", embedded"

func typeText(t types.Type) string {
	text, _, _ := strings.Cut(types.TypeString(t, (*types.Package).Name), "{") // the fields have lines of their own
	return text
}
