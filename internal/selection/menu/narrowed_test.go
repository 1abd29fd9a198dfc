package menu_test

import (
	"strings"
	"testing"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

func TestOnlyALineWithANewRequirementOrOtherCodeMayNarrow(t *testing.T) {
	from := menutest.Parse(t, menutest.Text)
	edited := func(old, with string) *menu.Menu {
		return menutest.Parse(t, strings.Replace(menutest.Text, old, with, 1))
	}
	otherCode := *from
	otherCode.Release[0], otherCode.Release[1] = "other", "other"
	otherFallback := *from
	otherFallback.Conditions = []conditions.Rule{{Name: "gain", ReadIn: [2]bool{false, true}, FallbackToDefault: true}}
	for name, c := range map[string]struct {
		to   *menu.Menu
		want parcel.Set
	}{
		"no change":           {from, ""},
		"another cut":         {edited("sum > 5", "sum > 50"), menutest.Soft},
		"a requirement fewer": {edited("    stage2:\n      - {algorithm: toy_sum, cuts: [\"sum > 5\"]}\n", ""), ""},
		"another fallback":    {&otherFallback, menutest.Hard.Union(menutest.Soft)},
		"another release":     {&otherCode, menutest.Hard.Union(menutest.Soft)},
	} {
		if got := menu.MayNarrow(from, c.to); got != c.want {
			t.Errorf("%s may narrow %v", name, from.LineNames(got))
		}
	}
}
