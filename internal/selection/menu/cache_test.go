package menu_test

import (
	"fmt"
	"runtime"
	"testing"
	"weak"

	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

func TestCacheStillChecksTheText(t *testing.T) {
	stored := menutest.Parse(t, menutest.Text)
	var cache menu.Cache
	first, err := cache.ParseStored(stored.Version, stored.Text)
	if again, _ := cache.ParseStored(stored.Version, stored.Text); err != nil || again != first {
		t.Errorf("the menu was parsed twice, or not at all: %v", err)
	}
	if _, err := cache.ParseStored(stored.Version, menu.None); err == nil {
		t.Error("another text was accepted under a known version")
	}
}

func TestCacheLetsGoOfMenusThatAreOutOfUse(t *testing.T) {
	var cache menu.Cache
	parse := func(gain int) weak.Pointer[menu.Menu] {
		stored := menutest.Parse(t, fmt.Sprintf("%scalibration: {toy_gain: %d}", menutest.Text, gain))
		m, err := cache.ParseStored(stored.Version, stored.Text)
		if err != nil {
			t.Fatal(err)
		}
		return weak.Make(m)
	}
	inUse, old := parse(0), parse(1)
	for gain := range menu.CachedMenus {
		parse(0)
		parse(2 + gain)
	}
	if runtime.GC(); inUse.Value() == nil || old.Value() != nil {
		t.Errorf("the menu in use is kept: %v; the old one: %v", inUse.Value() != nil, old.Value() != nil)
	}
	runtime.KeepAlive(&cache)
}

func TestLinesShareThePartsOfTheirFormulas(t *testing.T) {
	m := menutest.Parse(t, `name: m
streams: {s: {priority: protected}}
lines:
  - {name: a, stream: s, stage1: ["any(toy_particles, pt > 1 and pt < 9) and sum(toy_particles, pt) > 3"]}
  - {name: b, stream: s, stage1: ["any(toy_particles, pt>1 && pt<9) && sum(toy_particles, pt) > 3"]}
  - {name: c, stream: s, stage1: ["any(toy_particles, pt > 1 and pt < 8) and sum(toy_particles, pt) > 3"]}
`)
	if a, b, c := m.Lines[0].Stage1[0].Formula, m.Lines[1].Stage1[0].Formula, m.Lines[2].Stage1[0].Formula; a != b || a.String() == c.String() {
		t.Errorf("the formulas are %p %v, %p %v and %v", a, a, b, b, c)
	}
}
