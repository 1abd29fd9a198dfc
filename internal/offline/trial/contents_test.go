package trial

import (
	"errors"
	"math"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/summary"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/trigger"
)

func init() {
	trigger.Register(trigger.Spec{
		Name: "toy_fit", Version: 1, Stage: 2, Columns: []string{"pt", "pull"}, Needs: []string{"toy_particles"},
		Calibration: map[string]float64{"least_pt": 0.5, "variance": 1},
		New: func(s trigger.Setup) trigger.Algorithm {
			return trigger.Func(func(in *trigger.Input, out *trigger.Table) {
				for _, pt := range in.Needs[0].Values {
					if pt > s.Calibration["least_pt"] {
						out.Add(pt, pt/math.Sqrt(s.Calibration["variance"]))
					}
				}
			})
		},
	})
}

func TestAMoveIsJudgedByWhatTheSummariesWouldHold(t *testing.T) {
	replayer, err := judge.NewReplayer(engine.NewHost(nil), 1)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = replayer.Close() }()
	const keep = "keep: {tables: toy_fit}"
	from := menutest.Parse(t, menutest.Keeping(keep))
	for name, c := range map[string]struct {
		keep, constants string
		events          int
		refusal, rare   string
	}{
		"a small change":          {keep, "least_pt: 1, variance: 1.1", 20, "", ""},
		"no rows are left":        {keep, "least_pt: 500", 20, "rows of toy_fit for line soft from 60 to 0", ""},
		"a third of them is left": {keep, "least_pt: 3.5", 20, "rows of toy_fit for line soft from 60 to 20", ""},
		"a column is no number":   {keep, "variance: -1", 20, "values of pull in toy_fit for line soft from 60 to 0", ""},
		"too few events show it":  {keep, "least_pt: 500", 2, "", "rows of toy_fit for line soft from 6 to 0"},
		"no event shows it":       {keep, "least_pt: 500", 0, "", "line soft from 0 to 0"},
		"the events become whole": {keep + ", whole_one_in: 1", "least_pt: 500", 20, "", ""},
	} {
		to := menutest.Parse(t, menutest.Keeping(c.keep)+"stage2_calibration: {"+c.constants+"}\n")
		trial := &menuTrial{move: &move{replayer: replayer}, before: from, after: to, shift: newShift(from, to)}
		for id := range uint64(c.events) {
			stored := parcel.Stored{ID: id, Data: menutest.Event{Pt: []float64{2, 3, 40}}.Bytes(1, id)}
			if err := trial.judge(t.Context(), judge.Case{Stored: stored, Fill: 1, Menu: from, Boards: menutest.Boards}, new(runPayloads)); err != nil {
				t.Fatal(err)
			}
		}
		s := trial.shift
		if s.discards() != (c.refusal != "") || !strings.Contains(s.Gross(), c.refusal) {
			t.Errorf("%s: discards is %t, for %q", name, s.discards(), s.Gross())
		}
		if !s.discards() && ((s.Rare() == "") != (c.rare == "") || !strings.Contains(s.Rare(), c.rare)) {
			t.Errorf("%s: too rare to tell: %q", name, s.Rare())
		}
	}
}

// summaryOf is a judgement that fires the first line, with a table of one column. With no values it is a rejection.
func summaryOf(values ...float64) judge.Judged {
	if len(values) == 0 {
		return judge.Judged{}
	}
	return judge.Judged{Verdict: parcel.Verdict{Outcome: parcel.Outcome{Fired: parcel.SetOf(0)}}, Summary: summary.AppendTable(summary.Begin(nil, 0), 0, 1, values)}
}

func TestAMoveIsJudgedByAllTheRowsAndNumbersThatItLoses(t *testing.T) {
	nan := math.NaN()
	for name, c := range map[string]struct {
		first, second []float64 // what two events of five rows each become
		refusal       string
	}{
		"fewer rows":                 {[]float64{1, 2, 3}, []float64{1, 2, 3}, ""},
		"fewer rows in fewer events": {[]float64{1, 2, 3}, nil, "all rows from 1000 to 300"},
		"mostly zeros":               {[]float64{0, 0, 0, 0, 1}, []float64{0, 0, 0, 0, 0}, ""},
		"mostly no numbers":          {[]float64{nan, nan, nan, nan, 1}, []float64{nan, nan, nan, nan, nan}, "numbers from 1000 to 100"},
	} {
		s := Shift{Events: 200, Tables: []KeptTable{{
			AllRows: Yield{Of: "all rows"}, Values: make([]Yield, 1), Finite: []Yield{{Of: "numbers"}}, columns: make([][2]int, 1),
		}}}
		for range 100 {
			was := summaryOf(1, 2, 3, 4, 5)
			if err := errors.Join(s.addSummaries(was, summaryOf(c.first...)), s.addSummaries(was, summaryOf(c.second...))); err != nil {
				t.Fatal(err)
			}
		}
		if s.discards() != (c.refusal != "") || !strings.Contains(s.Gross(), c.refusal) {
			t.Errorf("%s: discards is %t, for %q", name, s.discards(), s.Gross())
		}
	}
}

func TestAMoveThatDropsAKeptColumnKeepsLess(t *testing.T) {
	from := menutest.Parse(t, menutest.Keeping("keep: {tables: toy_fit}"))
	for columns, want := range map[string]string{"pull pt chi2": "", "pt": "the columns pull of toy_fit", "pt residual": "the columns pull of toy_fit"} {
		to := *from
		to.KeptTables = []menu.KeptTable{{Name: "toy_fit", Columns: strings.Fields(columns)}}
		if got := newShift(from, &to).KeepsLess; (got == "") != (want == "") || !strings.Contains(got, want) {
			t.Errorf("with the columns %s: %q", columns, got)
		}
	}
}
