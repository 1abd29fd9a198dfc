package menu_test

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/release"
)

// parseWithConditions parses a menu whose hits read "pedestals" in both stages, whose tracks read "alignment" in stage two,
// and whose veto reads "noise" in stage one.
func parseWithConditions(section string) (*menu.Menu, error) {
	text := "name: x\nrelease: r\nconditions: {" + section + "}\nstreams: {s: {priority: protected}}\n" +
		"lines: [{name: l, stream: s, stage1: [{algorithm: hits}, {algorithm: veto}], stage2: [{algorithm: tracks}]}]\n"
	return menu.ParseWith("file", []byte(text), findConditionsRelease)
}

func findConditionsRelease(string) (release.Hash, *release.Manifest, error) {
	return release.Hash(strings.Repeat("e", 64)), &release.Manifest{Algorithms: []release.Algorithm{
		{Name: "hits", Version: 1, Stage: 1, Columns: []string{"x"}, Conditions: []string{"pedestals"}},
		{Name: "veto", Version: 1, Stage: 1, Columns: []string{"x"}, Conditions: []string{"noise"}},
		{Name: "tracks", Version: 1, Stage: 2, Columns: []string{"x"}, Conditions: []string{"alignment"}, Needs: []string{"hits"}},
	}}, nil
}

func TestAMenuSaysWhatStageTwoWaitsFor(t *testing.T) {
	m, err := parseWithConditions("alignment: {stage2: wait, fallback_after: 2h, fallback: default}")
	if err != nil {
		t.Fatal(err)
	}
	want := []conditions.Rule{
		{Name: "alignment", ReadIn: [2]bool{false, true}, Wait: true, FallbackAfter: 2 * time.Hour, FallbackToDefault: true},
		{Name: "noise", ReadIn: [2]bool{true, false}}, {Name: "pedestals", ReadIn: [2]bool{true, true}},
	}
	plain, _ := parseWithConditions("")
	if !reflect.DeepEqual(m.Conditions, want) || plain.Version == m.Version || len(menu.DiffStageOne(plain, m)) > 0 {
		t.Errorf("the rules are %+v, and the menu differs from one that does not wait by %v", m.Conditions, menu.Diff(plain, m))
	}
	for section, complaint := range map[string]string{
		"alinement: {stage2: wait}":                        "there are: alignment, noise, pedestals",
		"noise: {stage2: wait}":                            "only stage one's algorithms read it",
		"alignment: {fallback_after: 2h}":                  "`stage2` is missing",
		"alignment: {stage2: yes}":                         "`wait` or `no_wait`",
		"alignment: {stage2: no_wait, fallback_after: 2h}": "only a condition with `stage2: wait`",
		"alignment: {stage2: wait, fallback_after: 120}":   "such as 90s",
		"alignment: {stage2: wait, fallback: nominal}":     "`previous` or `default`",
	} {
		if _, err := parseWithConditions(section); err == nil || !strings.Contains(err.Error(), complaint) || !strings.Contains(err.Error(), "line 3") {
			t.Errorf("%s gives %v", section, err)
		}
	}
}

func TestAVersionGivesEachStageItsPayloads(t *testing.T) {
	stored, _ := parseWithConditions("")
	a, b := strings.Repeat("a", 64), strings.Repeat("b", 64)
	made := stored.WithPayloads(conditions.Sets{{{Name: "pedestals", Hash: a}}, {{Name: "alignment"}, {Name: "pedestals", Hash: b}}})
	m, err := new(menu.Cache).ParseStored(made.Version, made.TextWithPayloads())
	if err != nil {
		t.Fatal(err)
	}
	described := m.DescribeInstances()
	tracks := described[m.ExportedInstances()[1]]
	if described[0].Conditions["pedestals"] != a || tracks.Needs[0].Conditions["pedestals"] != b || len(m.Stored()) != 3 {
		t.Errorf("stage one's hits have %v, and stage two's %v; the menu needs %v", described[0].Conditions, tracks.Needs[0].Conditions, m.Stored())
	}
	if _, err := menu.ParseStored(made.Version, stored.Text); err == nil {
		t.Error("a text without the payloads passes for the version that has them")
	}
	if copied, err := menu.ParseWith("copy", m.Text, findConditionsRelease); err != nil || copied.Version != stored.Version || strings.Contains(string(copied.Text), a) {
		t.Errorf("a copy of the text is not the stored menu: %v", err)
	}
}
