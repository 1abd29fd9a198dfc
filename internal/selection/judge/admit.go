package judge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/release"
)

// Admit checks that the samples of a menu's releases can vouch for the algorithms that it uses. It runs nothing.
// ownBoards means that the events are not the synthetic detector's. Each algorithm must then give rows on its sample, since
// otherwise any machine would seem to reproduce it. The warnings are about weak samples that are allowed.
func Admit(m *menu.Menu, ownBoards bool) (warnings []string, err error) {
	byEvidence, problem := map[release.Evidence][]string{}, ""
	for _, instance := range m.JudgingInstances() {
		spec, s := &m.Algorithms[m.AlgorithmOf(instance)], m.SampleOf(instance)
		if m.ReleaseOf(instance) != "" && !spec.Drill && !slices.Contains(byEvidence[s.Evidence], spec.Name) {
			byEvidence[s.Evidence], problem = append(byEvidence[s.Evidence], spec.Name), cmp.Or(problem, s.Problem)
		}
	}
	if names := byEvidence[release.NoRows]; len(names) > 0 {
		text := weakSample(names, "no rows, or only zeros,")
		if problem != "" {
			text = problem + ". So " + text
		}
		if ownBoards {
			return nil, errors.New(text)
		}
		warnings = append(warnings, "a site with its own boards refuses this menu: "+text)
	}
	if names := byEvidence[release.SameRows]; len(names) > 0 {
		warnings = append(warnings, weakSample(names, "the same rows"))
	}
	return warnings, nil
}

func weakSample(algorithms []string, gives string) string {
	subject := "algorithm " + algorithms[0] + " gives"
	if len(algorithms) > 1 {
		subject = "algorithms " + strings.Join(algorithms, ", ") + " give"
	}
	return fmt.Sprintf("%s %s on every event of the release's sample, so a machine with other arithmetic could go unnoticed. "+
		"Set the algorithm's Spec.Examples to events of your detector in which it finds something, or put such events in the release's folder: "+
		"`kestrel export --format raw` records some. See \"The sample\" in docs/releases.md", subject, gives)
}

// TrySetUp does what a farm node does before it takes a menu's events, for a detector with that many boards. It fails if
// a farm node like this machine could not run the menu. The host may be nil, as in a [PoolConfig].
func TrySetUp(ctx context.Context, host *engine.Host, m *menu.Menu, boards int) (err error) {
	arena, err := engine.NewArena(1)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, arena.Close()) }()
	pool, err := newPool(PoolConfig{Arena: arena, Host: host, Workers: 1}, 0)
	if err != nil {
		return err
	}
	return cmp.Or(pool.Prepare(ctx, m, boards), pool.Close())
}
