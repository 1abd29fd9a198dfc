package trial

import (
	"errors"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

// Half of the sampled events stand for nine collisions each and pass 2% of the time. The others stand for one, and pass 60%.
func TestTheErrorIsTheSpreadOfRepeatedSamples(t *testing.T) {
	const samples, truth = 4000, (9*0.02 + 0.6) / 10
	random := rand.New(rand.NewPCG(1, 2))
	var covered, stated, seen float64
	for range samples {
		var all weights
		var passed moments
		for range 3000 {
			kind := random.IntN(2)
			weight := []float64{9, 1}[kind]
			if all.add(weight); random.Float64() < []float64{0.02, 0.6}[kind] {
				passed.add(weight, 1)
			}
		}
		share, standardError := passed.estimate(all, 1)
		stated, seen = stated+standardError*standardError, seen+(share-truth)*(share-truth)
		if math.Abs(share-truth) < standardError {
			covered++
		}
	}
	if ratio := math.Sqrt(stated / seen); math.Abs(ratio-1) > 0.04 || math.Abs(covered/samples-0.68) > 0.03 {
		t.Errorf("the errors are %.3f of the true spread, and cover the truth in %.3f of the samples", ratio, covered/samples)
	}
}

func tryToyEvents(t *testing.T, menus Menus, events ...[]float64) (Report, string) {
	trial, err := New(nil, menus)
	if err != nil {
		t.Fatal(err)
	}
	for _, pt := range events {
		trial.Add(t.Context(), Event{Case: toyCase(menutest.Event{Pt: pt}), Weight: 1})
	}
	r, err := trial.Finish()
	if err != nil {
		t.Fatal(err)
	}
	r.Unbiased, r.Rate = true, 1000
	return r, strings.Join(strings.Fields(r.String()), " ")
}

func TestALineThatSavesNothingGetsALimitAndABlindLineNoError(t *testing.T) {
	_, text := tryToyEvents(t, Menus{Tried: menutest.Parse(t, withBlindLine)}, make([][]float64, 99)...)
	for _, want := range []string{"hard < 30/s < 30/s", "blind 100/s 100/s", "physics 100.0 ± 9.0/s", "extra < 30/s < "} {
		if !strings.Contains(text, want) {
			t.Errorf("the report lacks %q: %s", want, text)
		}
	}
}

func TestBytesAndChangesWorkedByHand(t *testing.T) {
	changed := strings.NewReplacer("highest > 20", "highest < 20", "name: soft", "name: pair").Replace(menutest.Text)
	menus := Menus{Tried: menutest.Parse(t, changed), Against: menutest.Parse(t, menutest.Text)}
	size := func(pt ...float64) float64 { return float64(len(toyCase(menutest.Event{Pt: pt}).Data)) }
	r, text := tryToyEvents(t, menus, nil, []float64{30}, []float64{15, 3}, []float64{3, 3, 3})
	lines, extra := r.Changes.Lines, r.Changes.Streams[0]
	for what, pair := range map[string][2]float64{
		"bytes of extra":         {r.Streams[0].Bytes, (size(15, 3) + size(3, 3, 3)) / 4},
		"bytes of all":           {r.Total.Bytes, (size(15, 3) + size(3, 3, 3)) / 4},
		"bytes parked":           {r.ParkedBytes, (size(30) + size(15, 3) + size(3, 3, 3)) / 4},
		"hard gained":            {lines[0].Gained, 0.25},
		"hard lost":              {lines[0].Lost, 0.25},
		"hard's change":          {lines[0].Net.Saved, 0},
		"its error":              {lines[0].Net.SavedError, math.Sqrt2 / 4},
		"its bytes":              {lines[0].Net.Bytes, (size(15, 3) - size(30)) / 4},
		"the new line":           {lines[1].Net.Saved, 0.5},
		"the line that has gone": {lines[2].Net.Saved, -0.5},
		"extra before":           {extra.Before, 0.5},
		"extra gained and lost":  {extra.Gained + extra.Lost, 0},
		"all":                    {r.Changes.Total.Net.Saved, -0.25},
	} {
		if math.Abs(pair[0]-pair[1]) > 1e-12 {
			t.Errorf("%s: %g, want %g", what, pair[0], pair[1])
		}
	}
	if !strings.Contains(text, "line soft 500/s 0/s 500/s -500 ± 250/s") || strings.Contains(text, "stream extra") {
		t.Errorf("the report is: %s", text)
	}
	if _, text := tryToyEvents(t, menus, nil); !strings.Contains(text, "saves the same events") {
		t.Errorf("without a difference, the report is: %s", text)
	}
}

func TestATrialGoesOnIfTheOtherMenuCannotBeRun(t *testing.T) {
	m := menutest.Parse(t, menutest.Text)
	trial, err := New(nil, Menus{Tried: m, Against: m})
	if err != nil {
		t.Fatal(err)
	}
	trial.pairing.examine(nil, func(*menu.Menu) ([]finding, error) { return nil, errors.New("its release is lost") })
	trial.Add(t.Context(), Event{Case: toyCase(menutest.Event{Pt: []float64{30}}), Weight: 1})
	if r, err := trial.Finish(); err != nil || r.Total.Saved != 1 || r.Changes != nil || !strings.Contains(r.String(), "its release is lost") {
		t.Errorf("got %v and\n%s", err, r)
	}
}
