package formula_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/selection/formula"
	"valmont.example/kestrel/trigger"
)

// bench has three muons, of which the first two are back to back and only the second has a track near it.
type bench struct {
	*formula.Parser
	*formula.Machine
	tables map[string]*trigger.Table
}

func newBench(t testing.TB) bench {
	tables := map[string]*trigger.Table{
		"muons":  {Width: 4, Columns: []string{"pt", "eta", "phi", "charge"}, Values: []float64{40, 0, 3.1, 1, 50, 0, 3.1 - math.Pi, -1, 5, 1, -3.1, 1}},
		"tracks": {Width: 3, Columns: []string{"pt", "eta", "phi"}, Values: []float64{40, 0, 3.1, 7, 0.1, 3.1 - math.Pi}},
		"jets":   {Width: 2, Columns: []string{"et", "tracks"}, Values: []float64{100, 3, 30, math.NaN()}},
	}
	b := bench{formula.NewParser(func(name string) ([]string, error) {
		if tables[name] == nil {
			return nil, errors.New("no algorithm " + name)
		}
		return tables[name].Columns, nil
	}), formula.NewMachine(func(name string) *trigger.Table { return tables[name] }), tables}
	definitions := map[string]string{
		"isolated": "sum(cone(tracks, 0.01, 0.3), pt) < 0.1 * pt", "hard": "filter(muons, pt > 10)", "ht": "sum(jets, et)",
		"circle": "circle + 1", "d0": "ht",
	}
	for i := range 60 {
		definitions[fmt.Sprint("d", i+1)] = fmt.Sprintf("d%d + d%[1]d", i)
	}
	for name, text := range definitions {
		if err := b.Define(name, text); err != nil {
			t.Fatal(err)
		}
	}
	return b
}

func (b bench) program(t testing.TB, text string) *formula.Program {
	t.Helper()
	f, err := b.Condition(text)
	if err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	return b.Compile(f)
}

func TestWhatFormulasSayAndByWhichCandidates(t *testing.T) {
	b := newBench(t)
	for text, want := range map[string]string{
		"count(muons) == 3":                                                  "muons0 muons1 muons2",
		"any(muons, pt > 45) or any(jets, et > 500)":                         "muons1",
		"count(hard) > 2 || ht == 130":                                       "jets0 jets1",
		"any(jets, tracks >= 2) and not any(muons, pt > 60)":                 "jets0",
		"count(muons) >= 2 and any(muons, pt > 45)":                          "muons1",
		"any(muons, pt > 45) and any(jets, et > 50)":                         "jets0 muons1",
		"any(muons, pt > 45) and none(muons, pt > 60)":                       "muons1",
		"any(muons, pt > 45) and count(muons, pt < 10) < 2":                  "muons1",
		"any(muons, pt > 45) and any(muons, charge > 0)":                     "",
		"highest(muons, pt) > 45":                                            "muons1",
		"highest(muons, pt) < 60":                                            "muons0 muons1 muons2",
		"lowest(hard, pt) > 1":                                               "muons0 muons1",
		"45 < highest(muons, pt) < 60":                                       "muons1",
		"any(muons, eta > 0.5) and 60 >= highest(muons, pt)":                 "muons2",
		"count(muons, pt > 99) >= 0":                                         "",
		"count(muons, pt > 99) > -1":                                         "",
		"any(muons, pt > 99 or eta > 0.5)":                                   "muons2",
		"any(muons, pt > 99) or ht > 1":                                      "jets0 jets1",
		"none(muons, pt > 45)":                                               "false",
		"all(hard, abs(eta) < 0.5)":                                          "muons0 muons1",
		"any(jets, tracks != 3)":                                             "false",
		"any(muons, 10 < pt < 45 and -charge * 2 + 1 == -1)":                 "muons0",
		"any(hard, isolated)":                                                "muons0",
		"any(muons, pt > ht / 3)":                                            "muons1",
		"highest(hard, pt) - lowest(hard, pt) == 10":                         "muons0 muons1",
		"highest(filter(muons, pt > 99), pt) < 0":                            "",
		"count(pairs(muons, muons)) == 3":                                    "muons0 muons1 muons2",
		"count(pairs(hard, muons), a.pt > b.pt) == 3":                        "muons0 muons1 muons2",
		"count(pairs(hard, hard, 0.5, 0.1)) == 2":                            "muons0 muons1",
		"any(pairs(muons, muons), abs(mass**2 - 8000) < 1e-6)":               "muons0 muons1",
		"any(pairs(hard, hard), charge == 0 and abs(pt - 10) < 1e-6)":        "muons0 muons1",
		"any(pairs(muons, muons), dphi < 0.09 and 1 < dr < 1.004)":           "muons0 muons2",
		"any(pairs(muons, tracks), 0.05 < dr < 0.2)":                         "muons1 tracks1",
		"any(hard, any(cone(muons, 0.1, 2), count(cone(muons, 0, 9)) == 3))": "muons0",
		"sqrt(sum(hard, pt*cos(phi))^2 + sum(hard, pt*sin(phi))^2) < 10.001": "muons0 muons1",
	} {
		p, got := b.program(t, text), []string{"false"}
		if holds, _ := p.Holds(); holds {
			if gate := p.Gate(); gate != nil {
				if open, _ := b.Compile(gate).Holds(); !open {
					t.Errorf("%s holds, but not its gate %s", text, gate)
				}
			}
			got = nil
			for algorithm, rows := range p.Candidates() {
				for row := range rows.All() {
					got = append(got, fmt.Sprint(algorithm, row))
				}
			}
		}
		if slices.Sort(got); strings.Join(slices.Compact(got), " ") != want {
			t.Errorf("%s gives %v, want %s", text, got, want)
		}
		if n := testing.AllocsPerRun(10, func() { b.Next(); p.Holds() }); n != 0 {
			t.Errorf("%s allocates %v times", text, n)
		}
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	for text, want := range map[string]string{
		"any(muons, pt >)":                    "at character 16",
		"any(muons, et > 1)":                  `no column "et"; the columns are: pt, eta`,
		"any(muons, pt)":                      "`pt` is a number, where a condition is needed",
		"muons > 2":                           "`muons` is a list of candidates, where a number is needed",
		"any(electrons, pt > 1)":              "no algorithm electrons",
		"any(muons, log(pt) > 1)":             `no function "log"`,
		"any(muons, pt % 2 == 0)":             "a menu cannot say `pt % 2`",
		"count(pairs(muons)) > 1":             "pairs takes",
		"count(pairs(jets, jets)) > 1":        "columns eta, phi",
		"count(pairs(hard, hard, ht, 1)) > 1": "plain numbers",
		"count(cone(tracks, 0, 1)) > 1":       "around a candidate",
		"circle > 1":                          "in circle: it is defined by itself",
		"d60 > 1":                             "more than 512 terms",
		"1 < 2":                               "names no algorithm",
		strings.Repeat("(", 5000) + "ht > 1":  "at most 4096",
	} {
		if _, err := newBench(t).Condition(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.50s: got %v, want %q", text, err, want)
		}
	}
}

// Menu versions hash these texts.
func TestWordingNeverChanges(t *testing.T) {
	const want = "((count(filter(pairs(filter(muons, (.pt > 10)), muons, 0, 0), (.a.pt > negative(1)))) >= 1) and not((sum(jets, .et) > 1e+21)))"
	for _, text := range []string{
		"any(pairs(hard, muons), a.pt > -1) and not (ht > 1e21)",
		"count(pairs(filter(muons, .pt>10.0), muons, 0, 0), a.pt > -1) >= 1 && !(sum(jets, et) > 10e20)",
	} {
		if got := newBench(t).program(t, text).String(); got != want {
			t.Errorf("%s is %s", text, got)
		}
	}
}

func TestRunningOutOfStepsDoesNotDependOnOtherFormulas(t *testing.T) {
	const first, second = "count(pairs(tracks, tracks)) > 0", "count(pairs(tracks, tracks, 1, 2)) > 0"
	for _, warm := range []bool{false, true} {
		b := newBench(t)
		b.tables["tracks"].Values = slices.Repeat([]float64{1, 0, 0}, 200)
		for _, text := range []string{first, second} {
			if p := b.program(t, text); warm {
				if _, ok := p.Holds(); !ok {
					t.Errorf("%s alone ran out of steps", text)
				}
			}
		}
		if _, ok := b.program(t, first+" and "+second).Holds(); ok {
			t.Errorf("with results to share (%v), the two together had steps enough", warm)
		}
	}
}

func FuzzCondition(f *testing.F) {
	f.Add("any(pairs(hard, tracks, 1, 2), a.pt > 1 and isolated) or ht > 2")
	f.Fuzz(func(t *testing.T, text string) {
		b := newBench(t)
		if parsed, err := b.Condition(text); err == nil {
			for algorithm, rows := range b.Compile(parsed).Candidates() {
				for row := range rows.All() {
					_ = b.tables[algorithm].Row(row)
				}
			}
		}
	})
}
