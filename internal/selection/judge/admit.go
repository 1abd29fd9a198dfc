package judge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"valmont.example/kestrel/internal/selection/menu"
)

// Detector is what Admit needs to know of the site at which a menu is to run.
type Detector struct {
	// Boards is the number of boards. If it is 0 the site is not known, and no set-up is tried.
	Boards int
	// Real means that the events are not the synthetic detector's, so the fixed events do not stand for them.
	Real bool
}

// Admit checks that a menu is fit to be put in force, and returns the fingerprints to store with it. Every instance
// that judges must be able to start. For a real detector each must also give rows on its sample, since otherwise its
// fingerprint would be the same whatever its code or model did. The warnings are about weak samples that are allowed.
//
// The work goes on if ctx ends, so that another call need not start it again. The caller must not change the map.
func Admit(ctx context.Context, m *menu.Menu, d Detector) (fingerprints map[string]string, warnings []string, err error) {
	q := question{version: m.Version, boards: d.Boards}
	found, err := q.await(ctx, m)
	if err != nil {
		return nil, nil, err
	}
	byEvidence := map[menu.Evidence][]string{}
	for _, instance := range m.JudgingInstances() {
		if !m.Algorithms[m.AlgorithmOf(instance)].Drill {
			byEvidence[found.evidence[instance]] = append(byEvidence[found.evidence[instance]], m.DescribeInstance(instance))
		}
	}
	err = found.cannotStart
	if names := byEvidence[menu.NoRows]; len(names) > 0 && d.Real {
		err = cmp.Or(err, errors.New(weakSample(names, "no rows, or only zeros,")))
	} else if len(names) > 0 {
		warnings = append(warnings, "a site with its own boards refuses this menu: "+weakSample(names, "no rows, or only zeros,"))
	}
	if err != nil {
		byMenu.Remove(q) // the operator may supply a missing file, and try again
		return nil, nil, err
	}
	if names := byEvidence[menu.SameRows]; len(names) > 0 {
		warnings = append(warnings, weakSample(names, "the same rows"))
	}
	return found.fingerprints, warnings, nil
}

func weakSample(algorithms []string, gives string) string {
	subject := "algorithm " + algorithms[0] + " gives"
	if len(algorithms) > 1 {
		subject = "algorithms " + strings.Join(algorithms, ", ") + " give"
	}
	return fmt.Sprintf("%s %s on every event of Kestrel's check, so a changed program or model could go unnoticed. "+
		"Set the algorithm's Spec.Examples to events of your detector in which it finds something: `kestrel export --format raw` records some, and recording.Examples reads them. "+
		"If a stored menu already uses the algorithm, raise its Version too. See \"Examples\" in docs/menus.md", subject, gives)
}

// trySetUps sets up each instance that judges, in a child. It returns why the first that cannot start does not.
func trySetUps(ctx context.Context, m *menu.Menu, boards int) (cannotStart, err error) {
	p := printer{menu: m}
	defer func() { err = errors.Join(err, p.close()) }()
	for _, instance := range m.JudgingInstances() {
		var cause string
		r, err := p.ask(ctx, Batch{Boards: boards, setUpPanic: &cause}, instance)
		switch {
		case err != nil:
			return nil, err
		case r.death == hung:
			cause = fmt.Sprintf("Spec.New took longer than %v", SetUpLimit)
		case r.death != alive:
			cause = "set-up ended the process, whose output is in the log"
		case cause == "":
			continue
		}
		return fmt.Errorf("algorithm %s cannot start for a detector of %d boards: its %s", m.DescribeInstance(instance), boards, cause), nil
	}
	return nil, nil
}

// trySetUp is the child's side of trySetUps.
func (c *child) trySetUp(ev *evaluator, instance int) {
	if err := ev.TrySetUp(instance); err != nil {
		c.slot.setUpPanicBytes = copy(c.slot.setUpPanic[:], err.Error())
	}
	c.Enter(noAlgorithm)
}
