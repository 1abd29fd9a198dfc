package stagetwo

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/util/telemetry"
)

// storedMenus is a ledger that answers only for menus' texts, by version.
type storedMenus struct {
	Ledger
	texts map[string][]byte
}

func (s storedMenus) Menu(_ context.Context, version string) (model.Menu, error) {
	return model.Menu{Text: s.texts[version]}, nil
}

type preparer func(context.Context, *menu.Menu) error

func (p preparer) Prepare(ctx context.Context, m *menu.Menu, _ int) error { return p(ctx, m) }

func (preparer) Want([]string) {}

func TestANodeThatMeetsManyMenusKeepsFewAndStillAnswersForEach(t *testing.T) {
	stored := storedMenus{texts: map[string][]byte{}}
	ms := newMenus(Config{Control: stored})
	for gain := range 100 {
		m := menutest.Parse(t, fmt.Sprintf("%scalibration: {toy_gain: %d}", menutest.Text, gain))
		stored.texts[m.Version] = m.Text
		if answers, err := ms.try(t.Context(), []string{m.Version}); err != nil || !maps.Equal(answers, map[string]string{m.Version: ""}) {
			t.Fatalf("menu %d is answered with %q and %v", gain, answers, err)
		}
	}
	if ms.parsed.Len() > menu.CachedMenus {
		t.Errorf("it keeps %d menus", ms.parsed.Len())
	}
}

func TestANodeAnswersForAMenuOnlyOnceItsSetUpHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, metrics := menutest.Parse(t, menutest.Text), telemetry.NewSet()
		var setUp func(context.Context) error
		ms := newMenus(Config{Control: storedMenus{texts: map[string][]byte{m.Version: m.Text}}, Metrics: metrics},
			preparer(func(context.Context, *menu.Menu) error { return nil }), preparer(func(ctx context.Context, _ *menu.Menu) error { return setUp(ctx) }))
		slow, sound := func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }, func(context.Context) error { return nil }
		broken := func(context.Context) error {
			return judge.CannotRunError{Menu: m.Version, Cause: errors.New("damaged")}
		}
		for i, step := range []struct {
			after   time.Duration
			setUp   func(context.Context) error
			answers []string
			alarm   float64
		}{{0, slow, nil, 0}, {0, sound, []string{""}, 0}, {0, broken, []string{"damaged"}, 1}, {0, sound, []string{"damaged"}, 1}, {refusalTime, slow, nil, 1}, {0, sound, []string{""}, 0}} {
			time.Sleep(step.after)
			setUp = step.setUp
			answers, err := ms.try(t.Context(), []string{m.Version})
			alarm := metrics.Snapshot().Gauges[telemetry.Labelled(model.MenuRefused, m.Version)]
			if err != nil || !slices.Equal(slices.Collect(maps.Values(answers)), step.answers) || alarm != step.alarm {
				t.Errorf("step %d gave %q and %v, with the gauge at %v", i, answers, err, alarm)
			}
		}
	})
}

func TestANodeChecksTheFingerprintsThatAreAddedToAMenuWhichItHolds(t *testing.T) {
	bare := menutest.Parse(t, menutest.Text)
	completed, err := bare.WithFingerprints("control", map[string]string{bare.FingerprintName(0): "another model's"})
	if err != nil {
		t.Fatal(err)
	}
	var checked map[string]string
	stored := storedMenus{texts: map[string][]byte{}}
	ms := newMenus(Config{Control: stored}, preparer(func(_ context.Context, m *menu.Menu) error { checked = m.Fingerprints; return nil }))
	for _, m := range []*menu.Menu{bare, completed} {
		stored.texts[m.Version] = m.Text
		if _, err := ms.try(t.Context(), []string{m.Version}); err != nil || !maps.Equal(checked, m.Fingerprints) {
			t.Errorf("the node checked %v, with %v", checked, err)
		}
	}
}
