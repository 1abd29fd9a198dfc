package boardwatch_test

import (
	"testing"

	"valmont.example/kestrel/detector"
	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/boardwatch"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/internal/selection/reco"
	"valmont.example/kestrel/trigger"
)

// eventOfHits has so many hits in each board, of which one is in time. Their amplitude is 100.
func eventOfHits(boards, hits int) *event.Event {
	var payload, record []byte
	for i := range hits {
		payload = detector.AppendHits(payload, detector.NewHit(i, 0, int8(40*min(i, 1)), 100))
	}
	for board := range boards {
		record = event.AppendFragment(record, uint16(board), 1, 0, 0, payload)
	}
	e, _ := event.Parse(record, 1, 0, boards)
	return &e
}

func boardFiller(t testing.TB, text []byte, boards int) (*menu.Filler, []histogram.Spec) {
	m, err := menu.Parse("m.yaml", text)
	if err != nil {
		t.Fatal(err)
	}
	specs := boardwatch.Specs(boards, m.Algorithms)
	f, err := menu.NewFiller(m, specs, nil)
	if err != nil {
		t.Fatal(err)
	}
	return f, specs
}

func TestTheBoardsHistogramsCostJudgingNothingAndReadOnlyKnownPayloads(t *testing.T) {
	for text, want := range map[string][]float64{menutest.Text: {80}, string(reco.ReferenceMenu(0, false)): {80, 1, 100}} {
		f, specs := boardFiller(t, []byte(text), 16)
		entries, read := f.Boards(eventOfHits(16, 10), parcel.SetOf(3))
		if f.Fills(1) || f.Fills(2) || len(specs) != len(want) || len(entries) != 1+len(want) || (read > 0) != (len(want) > 1) {
			t.Fatalf("%d histograms have %d entries, for which %d bytes were read", len(specs), len(entries), read)
		}
		first := 1 // after the count of events
		for i, s := range specs {
			if cell := first + 4*(s.Axes[1].Bins+2) + s.Axes[1].Cell(want[i]); int(entries[1+i]) != cell {
				t.Errorf("%s has its entry at %d, and not %d", s.Name, entries[1+i], cell)
			}
			first += s.Cells()
		}
	}
}

func TestANamesakeOfABuiltInAlgorithmDoesNotMakeADetectorSynthetic(t *testing.T) {
	own := trigger.Spec{Name: "clusters", Version: 1, Stage: 1, Columns: []string{"energy"}}
	if specs := boardwatch.Specs(16, []trigger.Spec{own}); len(specs) != 1 {
		t.Errorf("the boards have %d histograms", len(specs))
	}
}

func BenchmarkSampleBoards(b *testing.B) {
	f, _ := boardFiller(b, reco.ReferenceMenu(0, false), 480)
	e, all := eventOfHits(480, 27), parcel.SetBelow(480)
	for b.Loop() {
		f.Boards(e, all)
	}
}
