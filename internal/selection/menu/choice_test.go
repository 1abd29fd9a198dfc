package menu_test

import (
	"errors"
	"fmt"
	"testing"

	"valmont.example/kestrel/internal/selection/builtin"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/trigger"
)

// This program has the built-in algorithms stubs and towers, and its own version 2 of towers.
func init() {
	spec := func(name string, version int) trigger.Spec {
		return trigger.Spec{Name: name, Version: version, Stage: 1, Columns: []string{"x"}, New: func(trigger.Setup) trigger.Algorithm { return nil }}
	}
	builtin.Register(spec("stubs", 1))
	builtin.Register(spec("towers", 1))
	trigger.Register(spec("towers", 2))
}

// findByName finds releases whose hashes are their names.
func findByName(name string) (release.Hash, *release.Manifest, error) {
	a := func(name string, version int, builtIn bool) release.Algorithm {
		return release.Algorithm{Name: name, Version: version, Stage: 1, Columns: []string{"x"}, BuiltIn: builtIn}
	}
	return release.Hash(name), &release.Manifest{Algorithms: map[string][]release.Algorithm{
		"first":   {a("stubs", 1, false), a("fit", 1, false)},
		"mended":  {a("stubs", 1, false), a("fit", 2, false)},
		"both":    {a("fit", 1, false), a("fit", 2, false)},
		"program": {a("stubs", 1, true), a("towers", 1, true), a("towers", 2, false)},
	}[name]}, nil
}

func textUsing(algorithm, head string) []byte {
	return fmt.Appendf(nil, "name: m\n%s\nstreams: {s: {priority: protected}}\nlines: [{name: l, stream: s, stage1: ['any(%s, x > 1)'], stage2: ['any(%[2]s, x > 2)']}]\n", head, algorithm)
}

func fitMenu(t *testing.T, head string) *menu.Menu {
	t.Helper()
	m, err := menu.ParseWith("m", textUsing("fit", head), findByName)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func TestAMenuGetsTheOnlyCodeThatItCanMean(t *testing.T) {
	const refused, split = "refused", "release: first\nstage2_release: mended"
	for _, c := range []struct {
		algorithm, head, given string
		running                []string
		stored                 []release.Hash
		want                   string
	}{
		{algorithm: "stubs", want: "[ ]"},
		{algorithm: "stubs", stored: []release.Hash{"program"}, want: "[ ]"},
		{algorithm: "stubs", stored: []release.Hash{"first"}, want: refused},
		{algorithm: "stubs", running: []string{"release: first"}, want: refused},
		{algorithm: "stubs", head: "stage2_release: mended", running: []string{"release: first"}, want: refused},
		{algorithm: "stubs", head: "release: built-in", running: []string{"release: first"}, want: "[ ]"},
		{algorithm: "stubs", given: menu.BuiltIn, running: []string{"release: first"}, want: "[ ]"},
		{algorithm: "stubs", given: "first", want: "[first first]"},
		{algorithm: "stubs", given: "program", want: "[ ]"},
		{algorithm: "towers", want: "[program program]"},
		{algorithm: "towers", head: "release: built-in", want: "[ ]"},
		{algorithm: "towers", head: "algorithms: {towers: 1}", stored: []release.Hash{"program"}, want: "[ ]"},
		{algorithm: "fit", running: []string{"release: first"}, want: "[first first]"},
		{algorithm: "fit", running: []string{split}, want: refused},
		{algorithm: "fit", running: []string{"release: first", split}, want: refused},
		{algorithm: "fit", head: "stage2_release: both", running: []string{split}, want: "[first both]"},
	} {
		site := menu.SiteCode{Stored: c.stored}
		for _, head := range c.running {
			site.Running = append(site.Running, fitMenu(t, head))
		}
		m, err := menu.Chooser{
			Find: findByName, Given: c.given, Program: func() (string, error) { return "program", nil }, Site: func() (menu.SiteCode, error) { return site, nil },
		}.Parse("m", textUsing(c.algorithm, c.head))
		got := fmt.Sprint(err)
		if errors.Is(err, menu.ErrAmbiguous) {
			got = refused
		} else if err == nil && !m.NeedsRelease() {
			got = fmt.Sprint(m.Release)
		}
		if got != c.want {
			t.Errorf("%+v gave %s", c, got)
		}
	}
}

func TestABacklogMovesToANewVersionOfAnAlgorithmThatBothStagesUse(t *testing.T) {
	for _, name := range []string{"mended", "both"} {
		parked := fitMenu(t, "release: first")
		moved, err := fitMenu(t, "release: "+name).Deciding(parked)
		if err != nil {
			t.Fatal(err)
		}
		if got, want := fmt.Sprint(menu.Diff(parked, moved)), "[stage2 algorithm fit changes from nothing to version 2 stage2_release changes from nothing to "+name+"]"; got != want {
			t.Errorf("got %s, want %s", got, want)
		}
		if copied, err := menu.ParseWith("copy", moved.Text, findByName); err != nil || copied.Version != moved.Version {
			t.Errorf("with release %s, a copy of the menu means something else (%v)", name, err)
		}
	}
}
