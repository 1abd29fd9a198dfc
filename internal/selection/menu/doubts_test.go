package menu_test

import (
	"fmt"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/trigger"
)

func init() {
	trigger.Register(trigger.Spec{
		Name: "ranged", Version: 1, Stage: 1, Columns: []string{"x"}, Calibration: map[string]float64{"field": 2},
		Ranges: map[string]trigger.Range{"field": {Min: 1, Max: 4}}, ByBoard: []string{"field"},
		New: func(trigger.Setup) trigger.Algorithm { return trigger.Func(func(*trigger.Input, *trigger.Table) {}) },
	})
}

func oneRequirement(head, requirement string) string {
	return "name: m\nstreams: {s: {priority: protected}}\n" + head + "\nlines:\n- name: l\n  stream: s\n  stage1:\n  - " + requirement + "\n"
}

func TestWhatIsMisreadIsRefusedWhenNewAndKeptWhenStored(t *testing.T) {
	const hard, ranged = "any(toy_particles, pt > 10)", "count(ranged) > 0"
	for _, c := range []struct{ head, requirement, ranAs, refusal, doubt string }{
		{"", "! " + hard, hard, "line 8: YAML takes the leading `!`", "leading `!`"},
		{"", "&& " + hard, hard, "leading `&&`", "leading `&&`"},
		{"", "{algorithm: toy_particles, cuts: [! pt > 5]}", "{algorithm: toy_particles, cuts: [pt > 5]}", "leading `!`", "leading `!`"},
		{"", hard + " // one\n    or count(toy_particles) > 1", hard, "`//` would drop", "ignores `// one or count(toy_particles) > 1`"},
		{"define: {half: 20 // 2}", "any(toy_particles, pt > half)", "any(toy_particles, pt > 20)", "`//` would drop", "ignores `// 2`"},
		{"define: {pt: 3}", "{algorithm: toy_particles, cuts: [pt > 5]}", "{algorithm: toy_particles, cuts: [pt > 5]}", "both a definition and a column", "takes the column"},
	} {
		text := []byte(oneRequirement(c.head, c.requirement))
		if _, err := menu.Parse("m", text); err == nil || !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s gives %v, want %q", c.requirement, err, c.refusal)
		}
		stored, err := menu.ParseStored(menutest.Parse(t, oneRequirement("", c.ranAs)).Version, text)
		if err != nil || !strings.Contains(stored.Warning(), c.doubt) {
			t.Fatalf("stored, %s gives %+v and %v, want %q", c.requirement, stored, err, c.doubt)
		}
		// Control must still be able to switch a failing line of it off.
		if off, err := stored.WithOff(parcel.SetOf(0)); err != nil || !strings.Contains(off.Warning(), c.doubt) {
			t.Errorf("switched off, %s gives %+v and %v", c.requirement, off, err)
		}
	}
	plain := menutest.Parse(t, oneRequirement("", hard+" or "+ranged))
	if m := menutest.Parse(t, oneRequirement("", hard+" /* see http://a */\n    or "+ranged)); m.Version != plain.Version {
		t.Error("a closed comment changed a formula")
	}
	if m, err := menu.ParseStored(plain.Version, plain.Text); err != nil || m.Warning() != "" {
		t.Errorf("a good menu gives %+v and %v", m, err)
	}
}

func TestConstantsMustBeInRange(t *testing.T) {
	for head, want := range map[string]string{
		"calibration: {field: 1}":                                    "",
		"calibration: {field: 0}":                                    "line 3: field is 0, and algorithm ranged takes 1 to 4",
		"stage2_calibration: {field: 4.5}":                           "field is 4.5",
		"calibration: {field: {default: 0, boards: {1: 2}}}":         "field is 0",
		"stage2_calibration: {field: {default: 2, boards: {1: -2}}}": "field is -2",
	} {
		_, err := menu.Parse("m", []byte(oneRequirement(head, "count(ranged) > 0")))
		if (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s gives %v, want %q", head, err, want)
		}
	}
}

func TestAShortTextCannotStandForAHugeMenu(t *testing.T) {
	var chain, lines strings.Builder
	for i := range 20_000 {
		fmt.Fprintf(&chain, "  d%d: d%d\n", i, i+1)
	}
	for i := range menu.MaxLines - 1 {
		fmt.Fprintf(&lines, "- {name: l%d, stream: s, stage1: [long > 1, long > 2]}\n", i)
	}
	long := "define: {long: count(toy_particles)" + strings.Repeat(" + 1", 250) + "}"
	for want, text := range map[string]string{
		"nested at most 64 deep": oneRequirement("define:\n"+chain.String(), "d0"),
		"terms in all":           oneRequirement(long, "long > 0") + lines.String(),
	} {
		if _, err := menu.Parse("m", []byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %.200v, want %q", err, want)
		}
	}
}

func TestAnItemThatIsIndentedTooFarIsRefused(t *testing.T) {
	const cuts = "algorithm: toy_particles\n    cuts:\n    - pt > 3\n"
	for requirement, want := range map[string]string{
		cuts + "     - abs(pt) < 9":                                  "line 11: it is indented",
		cuts + "     - abs(pt) < 9\t# why":                           "line 11: it is indented",
		cuts + "     -\tabs(pt) < 9":                                 "line 11: it is indented",
		cuts + "\n      - abs(pt) > 1 # why":                         "line 12: it is indented",
		"count(toy_particles) > 1\n   - sum(toy_particles, pt) > 3":  "line 9: it is indented",
		cuts + "    - pt - 1 > 2\n    - pt - 1 > 2":                  "",
		"count(toy_particles) > 1 -\n    sum(toy_particles, pt) - 3": "",
	} {
		if _, err := menu.Parse("m", []byte(oneRequirement("", requirement))); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v, want %q", requirement, err, want)
		}
	}
}

func TestAChainThatIsNoWindowIsRefusedWhenNewAndKeptWhenStored(t *testing.T) {
	for chain, c := range map[string]struct{ ranAs, refusal string }{
		"60 < pt > 120":           {"60 < pt and pt > 120", "both ways"},
		"1 < pt < 2 * pt > 3":     {"1 < pt and pt < 2 * pt and 2 * pt > 3", "both ways"},
		"120 < pt < 60":           {"120 < pt and pt < 60", "is empty"},
		"-1 > pt >= 1":            {"-1 > pt and pt >= 1", "is empty"},
		"9 > 1 - pt >= -1":        {"9 > 1 - pt and 1 - pt >= -1", ""},
		"3 <= pt <= 3 && pt > -1": {"3 <= pt and pt <= 3 and pt > -1", ""},
	} {
		text := func(cut string) string { return oneRequirement("", "any(toy_particles, "+cut+")") }
		if _, err := menu.Parse("m", []byte(text(chain))); (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s gives %v, want %q", chain, err, c.refusal)
		}
		if stored, err := menu.ParseStored(menutest.Parse(t, text(c.ranAs)).Version, []byte(text(chain))); err != nil || !strings.Contains(stored.Warning(), c.refusal) {
			t.Errorf("stored, %s gives %+v and %v", chain, stored, err)
		}
	}
}

func TestWindowsInsideOneAnotherAreRefusedAtOnce(t *testing.T) {
	nested := "pt"
	for range 60 {
		nested = "count(toy_particles, 0 < " + nested + " < 9)"
	}
	for _, formula := range []string{nested + " > 0", "len([" + nested + "]) > 0"} {
		if _, err := menu.Parse("m", []byte(oneRequirement("", formula))); err == nil || !strings.Contains(err.Error(), "more than 512 terms") {
			t.Errorf("%.30s... gives %v", formula, err)
		}
	}
}
