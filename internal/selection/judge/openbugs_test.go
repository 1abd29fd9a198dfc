package judge

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

func TestOpenBugTheCountsOfABacklogJoinAnotherBlock(t *testing.T) {
	h, filler := NewHistograms(engine.NewHost(nil), 1), &menu.Filler{Size: 1}
	for block := range uint64(mostParts) {
		h.partFor(place{filler: filler, block: block})
	}
	openbug.Expect(t, h.partFor(place{filler: filler, block: 1000}).block != 1000, "counts go to another block, and so perhaps to another run")
}

func TestOpenBugRowsThatFailAHistogramsCutsCostNoBudget(t *testing.T) {
	const rows = 10_000
	r := newWatchedRig(t, menutest.Text+"histograms: {none: {of: toy_particles, x: pt, bins: [1, 0, 1], cuts: [pt > 100]}}")
	budget := r.histograms.budgets[0]
	budget.SetLimit(1e-9) // so that it gains nothing meanwhile
	before := budget.TokensAt(time.Now())
	r.bothStages(toy{Pt: make([]float64, rows)})
	openbug.Expect(t, before-budget.TokensAt(time.Now()) < rows/2, "histograms are charged for their entries, and not for the rows that they test")
}
