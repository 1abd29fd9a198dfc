// Package vet reads the source of users' algorithms, and finds what can give
// another result on another processor, or at another time.
//
// Fingerprints cannot do that: they compare programs on a few fixed events, and a
// conversion differs only on the rare event that overflows it.
package vet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"go/ast"
	"go/token"
	"slices"
	"strings"

	"golang.org/x/tools/go/packages"
)

const (
	kestrel = "valmont.example/kestrel"
	// Waiver, in a comment on a finding's line or alone on the line before, says that its author has checked it.
	Waiver = "kestrel:portable"
)

// Finding is one place where an algorithm may break the rules.
type Finding struct {
	File    string `json:"file"`
	Line    int    `json:"line"`
	Problem string `json:"problem"`
}

func (f Finding) String() string { return fmt.Sprintf("%s:%d: %s", f.File, f.Line, f.Problem) }

// Packages checks those of the Go packages that import package trigger, and all that they
// import in turn, apart from Kestrel and Go's own library. It runs the go command in dir.
func Packages(ctx context.Context, dir string, patterns ...string) (findings []Finding, err error) {
	config := &packages.Config{Context: ctx, Dir: dir, Mode: packages.NeedName | packages.NeedImports | packages.NeedDeps | packages.NeedModule}
	named, err := load(config, patterns)
	if err != nil {
		return nil, err
	}
	var paths []string
	algorithms := slices.DeleteFunc(named, func(p *packages.Package) bool { return p.Imports[kestrel+"/trigger"] == nil })
	packages.Visit(algorithms, func(p *packages.Package) bool {
		theirs := p.Module != nil && p.Module.Path != kestrel || slices.Contains(algorithms, p)
		if theirs {
			paths = append(paths, p.PkgPath)
		}
		return theirs
	}, nil)
	if len(paths) == 0 {
		return nil, fmt.Errorf("no package in %s imports %s/trigger; run this in the module of your algorithms", strings.Join(patterns, " "), kestrel)
	}
	config.Mode = packages.NeedName | packages.NeedSyntax | packages.NeedTypes | packages.NeedTypesInfo
	checked, err := load(config, paths)
	for _, p := range checked {
		r := newRules(p.TypesInfo, p.Syntax)
		for _, file := range p.Syntax {
			findings = append(findings, checkFile(p, r, file)...)
		}
	}
	slices.SortFunc(findings, func(a, b Finding) int {
		return cmp.Or(cmp.Compare(a.File, b.File), cmp.Compare(a.Line, b.Line), cmp.Compare(a.Problem, b.Problem))
	})
	return slices.Compact(findings), err
}

func load(config *packages.Config, patterns []string) ([]*packages.Package, error) {
	loaded, err := packages.Load(config, patterns...)
	for _, p := range loaded {
		if len(p.Errors) > 0 {
			return nil, errors.Join(err, p.Errors[0])
		}
	}
	return loaded, err
}

func checkFile(p *packages.Package, r rules, file *ast.File) (findings []Finding) {
	line := func(at token.Pos) int { return p.Fset.Position(at).Line }
	hasCode, waived := map[int]bool{}, map[int]bool{}
	for n := range ast.Preorder(file) {
		switch n.(type) {
		case *ast.Comment, *ast.CommentGroup:
		default:
			hasCode[line(n.Pos())] = true
		}
	}
	for _, group := range file.Comments {
		for _, comment := range group.List {
			if at := line(comment.Pos()); strings.Contains(comment.Text, Waiver) {
				waived[at], waived[at+1] = true, !hasCode[at]
			}
		}
	}
	for n := range ast.Preorder(file) {
		if problem := r.problem(n); problem != "" && !waived[line(n.Pos())] {
			findings = append(findings, Finding{p.Fset.Position(n.Pos()).Filename, line(n.Pos()), problem})
		}
	}
	return findings
}
