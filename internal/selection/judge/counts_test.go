package judge

import (
	"fmt"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

const allParticles = menutest.Text + "histograms: {all: {of: toy_particles, x: pt, bins: [1, 0, 40]}}"

func TestEveryBlockOfABacklogKeepsItsOwnCounts(t *testing.T) {
	const blocks = 500
	r := newWatchedRig(t, allParticles)
	b := r.load(toy{Pt: []float64{1}})
	for b.Full = false; b.Block < blocks; b.Block++ {
		for range 1 + b.Block%3 {
			r.judge(t.Context(), b)
		}
	}
	for block := range uint64(blocks) {
		if got, n := r.countsOf(ids.Run(block+1), "all"), 1+block%3; !slices.Equal(got, []uint64{n, 0, n, 0}) {
			t.Fatalf("block %d has the counts %v", block, got)
		}
	}
}

func TestCountsThatFindNoRoomAreStillEligible(t *testing.T) {
	const blocks, cells = 100, 400_002
	r := newWatchedRig(t, menutest.Text+"histograms: {all: {of: toy_particles, x: pt, bins: [400000, 0, 40]}}")
	filler, ev := r.histograms.fillerOf(r.menu), menutest.NewEvaluator(r.menu, menutest.Boards)
	ev.StageOne(toy{Pt: make([]float64, cells+2)}.View(1, 1), parcel.Setting{}) // a pool might set so slow an event aside
	var entries menu.Entries
	filler.Append(&entries, 1, ev)
	for block := range uint64(blocks) {
		r.histograms.add(place{filler: filler, block: block}, block, filler.AppendEligible(nil, 1, ev), entries.Places)
	}
	if r.histograms.bytes > countsRoom+16*cells {
		t.Errorf("the counts take %d bytes", r.histograms.bytes)
	}
	sums, _ := r.histograms.Take().ByRun(func(_ ids.Fill, block, _ uint64) (ids.Run, uint64) { return 1, block })
	encoded, _ := histogram.Entries(sums[0].Counts)
	counts := make([]uint64, cells)
	if e := encoded[0]; e.AddTo(counts) != nil || e.Eligible != blocks || e.Events < 16 || e.Events > 24 || counts[1] != e.Events*(cells+2) {
		t.Errorf("the histogram has %d entries, from %d of %d events", counts[1], e.Events, e.Eligible)
	}
	if sums[0].Blocks != (ids.Range{End: blocks}) {
		t.Errorf("the counts are of blocks %v", sums[0].Blocks)
	}
}

func TestCountsThatNeverGetARunTakeBoundedMemory(t *testing.T) {
	var waiting Gathered
	for block := range uint64(100) {
		waiting = append(waiting, &part{place: place{block: block}, counts: make([]uint64, 1<<18)})
		_, waiting = waiting.ByRun(func(ids.Fill, uint64, uint64) (ids.Run, uint64) { return 0, 0 })
	}
	if n := len(waiting); n < 30 || n > 40 || waiting[n-1].block != 99 {
		t.Errorf("%d blocks of 2 MiB wait, up to block %d", n, waiting[n-1].block)
	}
}

func TestTwoTasksInOneBlockCanBeOfDifferentRuns(t *testing.T) {
	r := newWatchedRig(t, menutest.Text+"histograms: {fired: {of: toy_sum, x: sum, bins: [1, 0, 40], line: hard}}")
	ps, err := NewPipelines(PoolConfig{Workers: 1, Histograms: r.histograms}, 1)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = ps.Close() }()
	for id := range uint64(2) {
		c := Case{Stored: parcel.Stored{ID: id, Data: toy{Pt: []float64{30}}.Bytes(1, id)}, Fill: 1, Menu: r.menu, Boards: menutest.Boards}
		if err := ps.All[0].Judge(t.Context(), func(add func(Case) error) error { return add(c) }, func(Judged) {}); err != nil {
			t.Fatal(err)
		}
	}
	if sums, _ := r.histograms.Take().ByRun(func(_ ids.Fill, _, id uint64) (ids.Run, uint64) { return ids.Run(1 + id), 0 }); len(sums) != 2 {
		t.Errorf("the counts are %+v", sums)
	}
}

// runsFromIDOne has a late run begin with event 1, once that run is open.
func runsFromIDOne(late ids.Run) Locator {
	return func(_ ids.Fill, _, id uint64) (ids.Run, uint64) { return []ids.Run{1, late}[min(id, 1)], 0 }
}

// eventsAndEntries describes sums of one histogram with one bin.
func eventsAndEntries(sums []RunCounts) (texts []string) {
	for _, sum := range sums {
		entries, _ := histogram.Entries(sum.Counts)
		cells := make([]uint64, 3)
		_ = entries[0].AddTo(cells)
		texts = append(texts, fmt.Sprintf("run %d: %d of %d events, %d entries", sum.Run, entries[0].Events, entries[0].Eligible, cells[1]))
	}
	return slices.Sorted(slices.Values(texts))
}

func TestStageOnesCountsAreDividedWhereALateRunBegins(t *testing.T) {
	r := newWatchedRig(t, allParticles)
	b := r.load(toy{Pt: []float64{1}}, toy{Pt: []float64{1, 2}}, toy{Pt: []float64{1, 2, 3}})
	b.Full = false
	r.judge(t.Context(), b)
	taken, want := r.histograms.Take(), []string{"run 1: 1 of 1 events, 1 entries", "run 2: 2 of 2 events, 5 entries"}
	if sums, _ := taken.ByRun(runsFromIDOne(2)); !slices.Equal(eventsAndEntries(sums), want) {
		t.Errorf("the counts are %q", eventsAndEntries(sums))
	}
	first, waiting := taken.ByRun(runsFromIDOne(0))
	second, _ := waiting.ByRun(runsFromIDOne(2))
	if got := eventsAndEntries(append(first, second...)); len(first) != 1 || !slices.Equal(got, want) {
		t.Errorf("if the late run opens after a report, the counts are %q", got)
	}
}

func TestCountsThatCannotBeDividedGoToNoWrongRun(t *testing.T) {
	r := newWatchedRig(t, allParticles)
	b := r.load(toy{Pt: []float64{1}}, toy{Pt: []float64{1}})
	b.Full, r.histograms.bytes = false, byEventRoom
	r.judge(t.Context(), b)
	sums, waiting := r.histograms.Take().ByRun(runsFromIDOne(0))
	if len(sums) > 0 || len(waiting) != 1 {
		t.Fatalf("before the late run opens, %d parts wait, and the counts are %q", len(waiting), eventsAndEntries(sums))
	}
	if sums, _ = waiting.ByRun(runsFromIDOne(1)); !slices.Equal(eventsAndEntries(sums), []string{"run 1: 2 of 2 events, 2 entries"}) {
		t.Errorf("if no run opens, the counts are %q", eventsAndEntries(sums))
	}
	if sums, _ = waiting.ByRun(runsFromIDOne(2)); len(sums) > 0 {
		t.Errorf("if one opens, the counts are %q", eventsAndEntries(sums))
	}
}

func TestABacklogThatAnAlarmWatchesIsReportedInStretches(t *testing.T) {
	for alarm, want := range map[string]int{"": 1, ", alarm: 5": 13} {
		r := newWatchedRig(t, menutest.Text+"histograms: {fired: {of: toy_sum, x: sum, bins: [1, 0, 40], line: hard"+alarm+"}}")
		b := r.load(toy{Pt: []float64{30}})
		for b.Block = 3; b.Block < 100; b.Block++ {
			r.judge(t.Context(), b)
		}
		sums, _ := r.histograms.Take().ByRun(func(_ ids.Fill, block, _ uint64) (ids.Run, uint64) { return 1, block })
		next := uint64(3)
		for _, sum := range sums {
			if entries, _ := histogram.Entries(sum.Counts); sum.Blocks.First != next || entries[0].Events != sum.Blocks.Len() || next > 3 && next%8 != 0 {
				t.Fatalf("blocks %v have %d events", sum.Blocks, entries[0].Events)
			}
			next = sum.Blocks.End
		}
		if len(sums) != want || next != 100 {
			t.Errorf("with %q, %d stretches end at block %d", alarm, len(sums), next)
		}
	}
}
