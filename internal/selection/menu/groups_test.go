package menu_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

const oneStream = "name: m\nstreams: {s: {priority: protected}}\nlines:\n"

// expectAsAlone fails unless each line does with each event what it would in a menu of its own.
func expectAsAlone(t *testing.T, lines []string, events []menutest.Event) (passed, failed int) {
	t.Helper()
	together := menutest.NewEvaluator(menutest.Parse(t, oneStream+strings.Join(lines, "")), menutest.Boards)
	var outcomes []parcel.Outcome
	for id, e := range events {
		outcomes = append(outcomes, together.StageOne(e.View(1, uint64(id)), parcel.Setting{}).Outcome())
	}
	for i, line := range lines {
		alone := menutest.NewEvaluator(menutest.Parse(t, oneStream+line), menutest.Boards)
		for id, e := range events {
			want := alone.StageOne(e.View(1, uint64(id)), parcel.Setting{}).Outcome()
			if got := outcomes[id]; got.Passed.Has(i) != want.Passed.Has(0) || got.Failed.Has(i) != want.Failed.Has(0) {
				t.Fatalf("on event %d, %salone gives %+v, and as line %d %+v", id, line, want, i, got)
			}
			passed, failed = passed+want.Passed.Len(), failed+want.Failed.Len()
		}
	}
	return passed, failed
}

func TestLaddersOfLinesJudgeAsEachLineAlone(t *testing.T) {
	// Each ? is a small number, each ~ a comparison, and P the toy's particles.
	shapes := []string{
		`{algorithm: P, count: 1?, cuts: ["pt ~ ?"]}`, `{algorithm: P, cuts: ["pt ~ ?", "abs(pt) ~ ?"]}`, `{algorithm: P, count: 2, cuts: ["pt ~ ?"]}`,
		`"any(P, abs(pt) ~ ? and pt ~ ? - ?)"`, `"none(P, abs(pt) ~ ?)"`, `"all(P, pt ~ ?)"`, `"not any(P, pt ~ ?)"`, `"count(P, pt * 1 ~ ?) ~ ?"`,
		`"? ~ sum(P, pt) or highest(P, pt) ~ ? / ?"`, `"count(filter(P, -pt ~ ?), pt ~ ?) ~ count(P, pt ~ ?)"`, `"sum(filter(P, pt ~ ?), pt) ~ ?"`,
	}
	for seed := range uint64(6) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var lines []string
		for _, shape := range shapes {
			shape = strings.NewReplacer("P", "toy_particles", "1?", fmt.Sprint(1+seed%3)).Replace(shape)
			for range 2 {
				ladder := shape
				for strings.Contains(ladder, "~") {
					ladder = strings.Replace(ladder, "~", []string{"<", "<=", ">", ">=", ">", "<", "==", "!="}[rng.IntN(8)], 1)
				}
				for range 8 {
					text := ladder
					for strings.Contains(text, "?") {
						text = strings.Replace(text, "?", fmt.Sprint(rng.IntN(4)), 1)
					}
					lines = append(lines, fmt.Sprintf("- {name: l%d, stream: s, sample: %d, stage1: [%s]}\n", len(lines), 1+rng.IntN(2), text))
				}
			}
		}
		events := make([]menutest.Event, 60)
		for i := range events {
			for range rng.IntN(5) {
				events[i].Pt = append(events[i].Pt, []float64{-2, -1, 0, 1, 1.5, 2, 3, 4, math.NaN(), math.Inf(1)}[rng.IntN(10)])
			}
		}
		events[0].Fault = menutest.Panic
		if passed, failed := expectAsAlone(t, lines, events); passed == 0 || failed == 0 {
			t.Errorf("%d pass and %d fail", passed, failed)
		}
	}
}

func TestATighterLineStillRunsOutOfStepsWhereALooserOneSaysNo(t *testing.T) {
	// Only the tighter line gets as far as the costly side of the `or`.
	costly := "any(toy_particles, " + strings.Repeat("pt < 0 or ", 100) + "pt < 0)"
	var lines []string
	for i, least := range []string{"1", "1e9"} {
		lines = append(lines, fmt.Sprintf("- {name: l%d, stream: s, stage1: [\"(sum(toy_particles, pt) > %s or %s) and lowest(toy_particles, pt) > 5\"]}\n", i, least, costly))
	}
	if passed, failed := expectAsAlone(t, lines, []menutest.Event{{Pt: slices.Repeat([]float64{1}, 20_000)}}); passed != 0 || failed != 1 {
		t.Errorf("%d pass and %d fail", passed, failed)
	}
}
