package judge

import (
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
