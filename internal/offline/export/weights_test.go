package export_test

import (
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/selection/menu"
)

// Two low-priority streams select the same events, and a protected one some of them.
const overlapping = `name: overlap
streams:
  a: {priority: low, prescales: [1, 4, 8]}
  b: {priority: low, prescales: [1, 4, 16]}
  search: {priority: protected}
lines:
  - {name: one, stream: a, stage1: &pair [{algorithm: cluster_tracks, count: 2, cuts: ["pt > 2.5", "abs(d0) > 0.2"]}]}
  - {name: half, stream: b, sample: 2, stage1: *pair}
  - name: never
    stream: search
    stage1: [{algorithm: cluster_tracks, count: 2, cuts: ["pt > 2.5", "abs(d0) > 0.2", "eta > 1"]}]
    stage2: [{algorithm: clusters, cuts: ["et > 1e6"]}]
`

type weighted struct {
	Block  uint64  `parquet:"block"`
	One    float64 `parquet:"weight_one"`
	Half   float64 `parquet:"weight_half"`
	Never  bool    `parquet:"stage1_never"`
	Scaled uint64  `parquet:"prescale_one"`
}

func exportWeighted(t *testing.T, level int) (rows []weighted) {
	m, err := menu.Parse("overlap", []byte(overlapping))
	if err != nil {
		t.Fatal(err)
	}
	sc := archivetest.Scenario()
	sc.Rate, sc.Menu.LowPriority, sc.Bad.Poison = 5000, 0.9, 0
	run, err := archivetest.TakeUnder(sc, []*menu.Menu{m}, func(block int) int { return min(block+1, level) })
	if err != nil {
		t.Fatal(err)
	}
	cfg := config(t, run.Serve(t), export.Parquet)
	cfg.Columns, cfg.FileBytes = []string{"block", "weight_*", "stage1_never", "prescale_one"}, 1<<30
	if r, err := export.Run(t.Context(), cfg); err != nil || r.Written != 1 {
		t.Fatalf("%+v, %v", r, err)
	}
	if rows, err = parquet.ReadFile[weighted](filepath.Join(cfg.Dir, "run000001-blocks000000-000003.parquet")); err != nil {
		t.Fatal(err)
	}
	return rows
}

func TestWeightsGiveTheUnprescaledYield(t *testing.T) {
	truth := float64(len(exportWeighted(t, 0)))
	rows := exportWeighted(t, 2)
	for name, weight := range map[string]func(weighted) float64{"one": func(w weighted) float64 { return w.One }, "half": func(w weighted) float64 { return w.Half }} {
		var sum, variance float64
		for _, row := range rows {
			sum, variance = sum+weight(row), variance+weight(row)*(weight(row)-1)
		}
		if math.Abs(sum-truth) > 3.5*math.Sqrt(variance) || math.Sqrt(variance) > 0.06*truth {
			t.Errorf("the weights of %s sum to %.0f ± %.0f, and the truth is %.0f", name, sum, math.Sqrt(variance), truth)
		}
	}
	var nominal float64
	for _, row := range rows {
		if nominal += float64(row.Scaled); row.Never && row.One != 1 {
			t.Fatalf("an event that a protected stream keeps has %+v", row)
		}
	}
	if nominal < 1.5*truth {
		t.Errorf("the streams hardly overlap: nominal prescales give %.0f of %.0f", nominal, truth)
	}
}

func TestNamesThatGiveOneColumnAreRefused(t *testing.T) {
	for _, c := range []struct{ from, to, want string }{
		{"name: half", "name: level", "a column that every file has and line level would both be exported as the column prescale_level"},
		{"name: one, stream: a, stage1: &pair", "name: x.1, stream: a, sample: 9}\n  - {name: x-1, stream: a, stage1: &pair", "line x.1 and line x-1"},
	} {
		m, err := menu.Parse("clash", []byte(strings.Replace(overlapping, c.from, c.to, 1)))
		if err != nil {
			t.Fatal(err)
		}
		if err := export.CheckNames(m); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s: %v", c.to, err)
		}
		// An earlier release may have taken data under it.
		run, err := archivetest.TakeUnder(archivetest.Scenario(), []*menu.Menu{m}, func(int) int { return 0 })
		if err != nil {
			t.Fatal(err)
		}
		if r, err := export.Run(t.Context(), config(t, run.Serve(t), export.ROOT)); err != nil || r.Events == 0 {
			t.Errorf("with %s: %+v, %v", c.to, r, err)
		}
	}
}

func TestJoinedFilesSpanMenusAndResume(t *testing.T) {
	other, err := menu.Parse("overlap", []byte(overlapping))
	if err != nil {
		t.Fatal(err)
	}
	run, err := archivetest.TakeUnder(archivetest.Scenario(), []*menu.Menu{archivetest.Example(t).Menus[0], other}, func(int) int { return 0 })
	if err != nil {
		t.Fatal(err)
	}
	c := run.Serve(t)
	cfg, closed := config(t, c, export.Parquet), c.Block(1)
	cfg.FileBytes, cfg.Columns = 1<<30, []string{"event", "line_*", "dimuons_mass"}
	c.Reopen(1)
	first, err := export.Run(t.Context(), cfg)
	if err != nil || first.Written != 2 {
		t.Fatalf("around an open block: %+v, %v", first, err)
	}
	c.Set(closed)
	cfg.FileBytes = 0
	second, err := export.Run(t.Context(), cfg)
	if err != nil || second.Written != 1 || second.Resumed != 3 {
		t.Fatalf("resumed: %+v, %v", second, err)
	}
	type row struct {
		Event  uint64    `parquet:"event"`
		D0     bool      `parquet:"line_d0"`
		One    bool      `parquet:"line_one"`
		Masses []float64 `parquet:"dimuons_mass,list"`
	}
	paths, _ := filepath.Glob(filepath.Join(cfg.Dir, "*.parquet"))
	var events []uint64
	var d0, one, saved uint64
	for _, path := range paths {
		rows, err := parquet.ReadFile[row](path)
		if err != nil {
			t.Fatal(err)
		}
		for _, r := range rows {
			if events = append(events, r.Event); r.D0 {
				d0++
			}
			if r.One {
				one++
			}
			if r.D0 && r.Event >= 600 || r.One && r.Event < 600 {
				t.Errorf("%+v has a line of the other menu", r)
			}
		}
	}
	for _, b := range run.Blocks {
		saved += b.Sheet.Counts().Saved
	}
	if slices.Sort(events); uint64(len(slices.Compact(events))) != saved || first.Events+second.Events != saved || d0 == 0 || one == 0 {
		t.Errorf("%d events of %d, with %d and %d of the two menus' lines", len(events), saved, d0, one)
	}
	cfg.Columns = []string{"event"}
	if _, err := export.Run(t.Context(), cfg); err == nil || !strings.Contains(err.Error(), "another choice of columns") {
		t.Errorf("resuming with other columns gave %v", err)
	}
	cfg.Columns = []string{"dimuon_mass"}
	if _, err := export.Run(t.Context(), cfg); err == nil || !strings.Contains(err.Error(), `no column matches "dimuon_mass"`) {
		t.Errorf("a wrong column gave %v", err)
	}
}
