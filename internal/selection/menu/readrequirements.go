package menu

import (
	"errors"
	"fmt"
	"regexp"

	"go.yaml.in/yaml/v4"

	"valmont.example/kestrel/internal/selection/formula"
)

var (
	definitionPattern = regexp.MustCompile(`^[A-Za-z]\w*$`)
	// formulaPattern guesses whether an invalid cut was meant as a formula. It only chooses the error message.
	formulaPattern = regexp.MustCompile(`[-+*/(&|]|\b(and|or|not)\b|^\w+$`)
)

func (p *parser) readDefinitions(n *yaml.Node) {
	p.formulas = formula.NewParser(func(algorithm string) ([]string, error) {
		spec, err := p.find(algorithm)
		return spec.Columns, err
	})
	p.formulas.Stored = p.stored
	for _, e := range p.entries(n, "define") {
		name := e.key.Value
		if taken := len(p.catalogs[0].versions(name))+len(p.catalogs[1].versions(name)) > 0; taken && !p.stored {
			p.failf(e.key, "%s is the name of an algorithm, so it cannot be defined", name)
		} else if !definitionPattern.MatchString(name) {
			p.failf(e.key, "the definition %q must be a letter followed by letters, digits or `_`", name)
		} else if err := p.formulas.Define(name, p.text(e.value, name)); err != nil {
			p.failf(e.value, "definition %s: %v", name, err)
		}
	}
}

func (p *parser) requirements(list *yaml.Node, stage int) (requirements []Requirement) {
	for _, n := range p.list(list, fmt.Sprintf("stage%d", stage), maxRequirements) {
		var r Requirement
		if text := resolve(n); text != nil && text.Kind == yaml.ScalarNode {
			var err error
			if r.Formula, err = p.formulas.Condition(text.Value); err != nil {
				p.failf(n, "%.200q: %v", text.Value, err)
			}
		} else {
			r = p.counted(n, stage)
		}
		if r.Formula != nil {
			for _, name := range r.Formula.Algorithms() {
				p.use(n, name, stage, nil)
			}
		}
		requirements = append(requirements, r)
	}
	return requirements
}

// counted reads a requirement that is written as an algorithm, a count and cuts. The requirement keeps that form,
// because the versions of stored menus depend on it. It becomes a formula only if a cut is more than a comparison with
// a number.
func (p *parser) counted(n *yaml.Node, stage int) Requirement {
	fields := p.fields(n, "a requirement", "algorithm", "count", "cuts")
	algorithm := p.required(n, fields, "algorithm")
	spec := p.use(algorithm, p.text(algorithm, "algorithm"), stage, nil)
	r := Requirement{Algorithm: spec.Name, Count: p.count(fields["count"], "count")}
	var formulas []*formula.Formula
	for _, cut := range p.list(fields["cuts"], "cuts", maxCuts) {
		text := p.text(cut, "a cut")
		key, err := [2]string{spec.Name, text}, error(nil)
		if p.cuts[key] == nil {
			p.cuts[key], err = parseCut(text, spec.Columns)
		}
		plain := p.cuts[key]
		if len(plain) > 0 && p.formulas.Defines(plain[0].Column) {
			p.doubtf(cut, "%s is both a definition and a column, and the cut takes the column; rename the definition", plain[0].Column)
		}
		if r.Cuts = append(r.Cuts, plain...); err == nil {
			continue
		}
		switch f, formulaErr := p.formulas.Cut(spec.Name, text); {
		case formulaErr == nil && !errors.Is(err, errWindow):
			formulas = append(formulas, f)
		case formulaErr != nil && formulaPattern.MatchString(text):
			p.failf(cut, "cut %.200q: %v", text, formulaErr)
		default:
			p.failf(cut, "%v", err)
		}
	}
	if len(formulas) == 0 {
		return r
	}
	for _, c := range r.Cuts {
		f, err := p.formulas.Cut(spec.Name, c.String())
		if err != nil {
			p.failf(n, "cut %q: %v", c, err)
			return r
		}
		formulas = append(formulas, f)
	}
	return Requirement{Formula: p.formulas.AtLeast(r.Count, spec.Name, formulas)}
}
