package menu_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

func watchOf(t *testing.T, m *menu.Menu) *menu.Watch {
	t.Helper()
	text, err := m.WatchText()
	if err != nil {
		t.Fatal(err)
	}
	w, err := menu.ParseWatch(text)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestHistogramsAreNoPartOfAMenusVersion(t *testing.T) {
	plain := menutest.Parse(t, menutest.Text)
	m := menutest.Parse(t, menutest.Text+`histograms:
  unused: {of: toy_fragile, x: none, bins: &bins [2, 0, 1]}
  both: {of: toy_sum, x: sum, bins: *bins, y: highest, y_edges: [1, 2, 4], cuts: ["1 < sum < 9"], line: hard, sample: 3, reference: 41, alarm: 4.5}
`)
	if m.Version != plain.Version || len(m.Algorithms) != len(plain.Algorithms) {
		t.Errorf("the version is %s for %s, with %d algorithms", m.Version, plain.Version, len(m.Algorithms))
	}
	w := watchOf(t, m)
	if got := fmt.Sprint(w.Specs[1], len(w.Menu.Algorithms)); got != "{both toy_sum [{sum 0 2 0 1 []} {highest 0 2 1 4 [1 2 4]}] [sum < 9 sum > 1] hard 2 3 false 41 4.5 false} 3" {
		t.Errorf("the watch has %s", got)
	}
	off, err := m.WithOff(menutest.Soft)
	if err != nil || off.Version == m.Version || off.Family() != m.Version {
		t.Errorf("with a line off, the family is %s for %s: %v", off.Family(), m.Version, err)
	}
	// A program that has lost a histogram's algorithm must still judge by the stored menu.
	if _, err := menu.ParseStored(m.Version, bytes.ReplaceAll(m.Text, []byte("of: toy_fragile"), []byte("of: retired"))); err != nil {
		t.Error(err)
	}

	watchText, _ := m.WatchText()
	with, err := menu.TextWithHistograms(plain.Text, watchText)
	if again, _ := menutest.Parse(t, string(with)).WatchText(); err != nil || !bytes.Equal(again, watchText) {
		t.Errorf("the text with histograms is %s: %v", with, err)
	}
	if without, err := menu.TextWithHistograms(m.Text, nil); err != nil || menutest.Parse(t, string(without)).HasHistograms {
		t.Errorf("the text without histograms is %s: %v", without, err)
	}
}

func TestAShownMenuHasTheConstantsOfItsPresentHistograms(t *testing.T) {
	const (
		lines      = "name: m\nstreams: {s: {priority: protected}}\nlines: [{name: all, stream: s, sample: 1}]\n"
		histograms = "histograms: {pt: {of: toy_particles, x: pt, bins: [2, 0, 1]}}\n"
		doubled    = histograms + "calibration: {toy_gain: 2}\n"
	)
	for name, c := range map[string]struct {
		stored, edited string
		gain           float64
	}{
		"a new constant":      {lines, lines + doubled, 2},
		"an edited one":       {lines + doubled, lines + histograms + "calibration: {toy_gain: 3}\n", 3},
		"one that is dropped": {lines + doubled, lines + histograms, 1},
		// A script can give a menu the histograms of another, but the copy must decide as the stored menu does.
		"one that a line uses": {menutest.Text, lines + doubled, 1},
	} {
		stored := menutest.Parse(t, c.stored)
		watchText, _ := menutest.Parse(t, c.edited).WatchText()
		text, err := menu.TextWithHistograms(stored.Text, watchText)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		shown := menutest.Parse(t, string(text))
		if gain := watchOf(t, shown).Menu.Calibration["toy_gain"].Value; gain != c.gain || shown.Version != stored.Version {
			t.Errorf("%s: the gain is %v in version %s of %s:\n%s", name, gain, shown.Version, stored.Version, text)
		}
	}
}

func TestAWatchWithNoHistogramsIsShownAsNone(t *testing.T) {
	m := menutest.Parse(t, menutest.Text+"histograms: {pt: {of: toy_particles, x: pt, bins: [2, 0, 1]}}")
	if text, err := menu.TextWithHistograms(m.Text, []byte("{}")); err != nil || menutest.Parse(t, string(text)).HasHistograms {
		t.Errorf("the text is %s: %v", text, err)
	}
}

func TestAFaultyHistogramIsRefused(t *testing.T) {
	const good = "of: toy_sum, x: sum, bins: [2, 0, 1]"
	for keys, want := range map[string]string{
		"x: sum, bins: [2, 0, 1]":                       "`of` is missing",
		"of: nothing, x: sum, bins: [2, 0, 1]":          `no algorithm "nothing"`,
		"of: toy_sum, x: pt, bins: [2, 0, 1]":           `no column "pt"`,
		"of: toy_sum, x: sum":                           "`bins` is missing",
		"of: toy_sum, x: sum, bins: [2, 1, 1]":          "low below high",
		"of: toy_sum, x: sum, bins: [2, -1e308, 1e308]": "low below high",
		"of: toy_sum, x: sum, bins: [10, 0, 5e-324]":    "too narrow",
		"of: toy_sum, x: sum, bins: [2, 0]":             "[count, low, high]",
		"of: toy_sum, x: sum, bins: [0.5, 0, 1]":        "whole number",
		"of: toy_sum, x: sum, edges: [1, 2, 2]":         "each above",
		"of: toy_sum, x: sum, edges: [1]":               "each above",
		"of: toy_sum, x: sum, bins: [1000000000, 0, 1]": "500000 bins",
		good + ", y: sum, y_bins: [1000000000, 0, 1]":   "500000 bins",
		good + ", edges: [1, 2]":                        "not both",
		good + ", y_bins: [2, 0, 1]":                    "`y` is missing",
		good + ", y: sum":                               "`y_bins` is missing",
		good + ", line: nothing":                        `no trigger line "nothing"`,
		good + ", stage: 1":                             "needs `line`",
		good + ", line: hard, stage: 3":                 "stage",
		good + ", sample: 0":                            "whole number",
		good + ", alarm: 1":                             "standard deviations",
		good + `, cuts: ["sum * 2 > 1"]`:                "is not a cut",
		good + ", weight: sum":                          `unknown key "weight"`,
	} {
		_, err := menu.Parse("m.yaml", []byte(menutest.Text+"histograms:\n  h: {"+keys+"}\n"))
		if err == nil || !strings.Contains(err.Error(), want) || !strings.HasPrefix(err.Error(), "m.yaml: line 19: ") {
			t.Errorf("%s gives %v, want %s", keys, err, want)
		}
	}
}

func TestAnIncludedFileMayHaveHistograms(t *testing.T) {
	dir := t.TempDir()
	read := func(column string) (*menu.Menu, error) {
		for name, text := range map[string]string{
			"main.yaml": menutest.Text + "include: [part.yaml]\nhistograms: {a: {of: toy_sum, x: sum, bins: [1, 0, 1]}}\n",
			"part.yaml": "histograms: {b: {of: toy_sum, x: " + column + ", bins: [1, 0, 1], line: hard}}\n",
		} {
			if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		return menu.Chooser{}.ReadFile(filepath.Join(dir, "main.yaml"))
	}
	if m, err := read("sum"); err != nil || len(watchOf(t, m).Specs) != 2 {
		t.Errorf("a histogram is missing: %v", err)
	}
	if _, err := read("pt"); err == nil || !strings.Contains(err.Error(), "part.yaml: line 1") {
		t.Errorf("a faulty one gives %v", err)
	}
}

func TestSharedEdgesStaySharedInAShownMenu(t *testing.T) {
	var section strings.Builder
	section.WriteString("histograms:\n  first: {of: toy_sum, x: sum, edges: &edges [0")
	for i := range 480 {
		fmt.Fprintf(&section, ", %d.125", 100+i)
	}
	section.WriteString("]}\n")
	for i := range 999 {
		fmt.Fprintf(&section, "  h%d: {of: toy_sum, x: sum, edges: *edges}\n", i)
	}
	edited := menutest.Parse(t, menutest.Text+section.String())
	watchText, _ := edited.WatchText()
	// The second stored text has an anchor in the section that is replaced.
	anchored := "histograms: {old: {of: toy_sum, x: sum, bins: [1, 0, 1], cuts: &cuts [sum > 5]}}\n" + strings.Replace(menutest.Text, `["sum > 5"]`, "*cuts", 1)
	for _, stored := range []string{menutest.Text, anchored} {
		shown, err := menu.TextWithHistograms(menutest.Parse(t, stored).Text, watchText)
		if err != nil || len(shown) > 2*section.Len() {
			t.Fatalf("histograms of %d bytes are shown in %d: %v", section.Len(), len(shown), err)
		}
		again := menutest.Parse(t, string(shown))
		if text, _ := again.WatchText(); !bytes.Equal(text, watchText) || again.Version != edited.Version || watchOf(t, again).Specs[999].Axes[0].Bins != 480 {
			t.Error("the shown menu is another")
		}
	}
}
