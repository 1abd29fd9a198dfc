package parcel

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
)

func cursorsOn(t *testing.T, sheets []Sheet, want ids.Range) (segments [][]Cursor) {
	t.Helper()
	for _, s := range sheets {
		encoded := s.Append(nil)
		c, found, err := NewCursor(encoded, want)
		if err != nil || found != s.IDs().Overlaps(want) {
			t.Fatalf("in %v: found %v, %v", want, found, err)
		}
		if segments = append(segments, nil); found {
			segments[len(segments)-1] = []Cursor{c}
		}
		clear(encoded)
	}
	return segments
}

func TestStretchesTileTheRangeAndAddUpToTheSheets(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		sheets := []Sheet{{Fill: 1}, {Fill: 2, Provisional: true}, {Fill: 3, Programs: []string{"a"}}}
		for id := uint64(0); id < 2000; {
			v := Verdict{Range: ids.Range{First: id, End: id + 1 + random.Uint64N(1<<random.IntN(9))}, Outcome: Outcome{Reason: Stage2, Passed: SetOf(random.IntN(40))}}
			if at := random.IntN(len(sheets) + 1); at < len(sheets) {
				sheets[at].Add(v)
			}
			id = v.End
		}
		want, width := ids.Range{First: random.Uint64N(1000), End: 1000 + random.Uint64N(1500)}, random.Uint64N(200)
		cursors := cursorsOn(t, sheets, want)
		for range 2 { // as when a store fails, and the archive is written again
			next, got := want.First, make([][]Sheet, len(sheets))
			err := Stretches(cursors, want, width, func(stretch ids.Range, parts [][]Sheet) error {
				for i := range parts {
					for _, s := range parts[i] {
						if s.Verdicts = slices.Clone(s.Verdicts); !ids.Of(stretch).Covers(s.IDs().Span()) || uint64(len(s.Verdicts)) > width+1 {
							t.Errorf("seed %d: %v has %d verdicts, on %v", seed, stretch, len(s.Verdicts), s.IDs())
						}
						got[i] = append(got[i], s)
					}
				}
				if stretch.First != next {
					t.Errorf("seed %d: %v follows %d", seed, stretch, next)
				}
				next = stretch.End
				return nil
			})
			if err != nil || next != want.End {
				t.Fatalf("seed %d: the stretches of %v end at %d: %v", seed, want, next, err)
			}
			for i, s := range sheets {
				merged, _ := Merge(got[i])
				if expected := s.Restrict(ids.Of(want)); len(expected.Verdicts)+len(got[i]) > 0 && !reflect.DeepEqual(merged, expected) {
					t.Fatalf("seed %d: sheet %d is %v, want %v", seed, i, merged, expected)
				}
			}
		}
	}
}

func TestALongVerdictTakesOneStretch(t *testing.T) {
	all := ids.Range{End: math.MaxUint64}
	sheets := []Sheet{{Verdicts: []Verdict{{Range: ids.Range{First: 1 << 40, End: all.End - 1}, Outcome: Outcome{Reason: DeadTime}}}}}
	stretches := 0
	err := Stretches(cursorsOn(t, sheets, all), all, StretchIDs, func(ids.Range, [][]Sheet) error { stretches++; return nil })
	if err != nil || stretches != 1 {
		t.Errorf("%d stretches: %v", stretches, err)
	}
}
