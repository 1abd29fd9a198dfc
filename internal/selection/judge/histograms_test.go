package judge

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
	"valmont.example/kestrel/trigger"
)

// watchedRig is a rig whose menu has histograms.
type watchedRig struct {
	*rig
	histograms *Histograms
	specs      []histogram.Spec
	// counts has each histogram's events and then its cells, by run and name. A run is a block, from 1.
	counts   map[string][]uint64
	eligible map[string]uint64 // by name
}

func newWatchedRig(t *testing.T, text string) *watchedRig { return newWatchedRigOf(t, 1<<30, text) }

// newWatchedRigOf paces the work aside as on a node with that many workers.
func newWatchedRigOf(t *testing.T, workers int, text string) *watchedRig {
	h := NewHistograms(engine.NewHost(nil), 1000)
	h.workers = workers
	r := &watchedRig{rig: newRig(t, PoolConfig{Workers: 2, Histograms: h, Quiet: true}), histograms: h, counts: map[string][]uint64{}, eligible: map[string]uint64{}}
	r.menu = menutest.Parse(t, text)
	watchText, err := r.menu.WatchText()
	if r.specs = r.menu.Plots(); watchText != nil {
		watch, _ := menu.ParseWatch(watchText)
		r.specs = append(r.specs, watch.Specs...)
	}
	if err != nil || r.Prepare(t.Context(), r.menu, menutest.Boards) != nil || h.Declare(r.menu.Version, "first", r.specs, watchText) != nil {
		t.Fatal("cannot declare the histograms")
	}
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() { h.Run(ctx); close(stopped) }()
	t.Cleanup(func() { stop(); <-stopped })
	return r
}

// bothStages judges events as a farm does.
func (r *watchedRig) bothStages(events ...toy) []parcel.Outcome {
	b := r.load(events...)
	b.Full, b.Setting = false, parcel.Setting{}
	out := r.judge(context.Background(), b)
	for _, o := range out {
		b.Full, b.Skip = true, append(b.Skip, o.Reason != parcel.Parked)
	}
	for i, o := range r.judge(context.Background(), b) {
		if !b.Skip[i] {
			out[i] = o
		}
	}
	return out
}

func runOfItsOwn(_ ids.Fill, block, _ uint64) (ids.Run, uint64) { return ids.Run(block + 1), 0 }

func (r *watchedRig) countsOf(run ids.Run, name string) []uint64 {
	sums, _ := r.histograms.Take().ByRun(runOfItsOwn)
	for _, sum := range sums {
		entries, _ := histogram.Entries(sum.Counts)
		for _, e := range entries {
			spec := r.specs[slices.IndexFunc(r.specs, func(s histogram.Spec) bool { return s.ID() == e.ID })]
			key := fmt.Sprint(sum.Run, spec.Name)
			if r.counts[key] == nil {
				r.counts[key] = make([]uint64, 1+spec.Cells())
			}
			r.counts[key][0] += e.Events
			r.eligible[spec.Name] += e.Eligible
			_ = e.AddTo(r.counts[key][1:])
		}
	}
	return r.counts[fmt.Sprint(run, name)]
}

func (r *watchedRig) await(t *testing.T, name string, want ...uint64) {
	t.Helper()
	eventually(t, name+" has its events", func() bool { got := r.countsOf(1, name); return got != nil && got[0] >= want[0] })
	if got := r.countsOf(1, name); !slices.Equal(got, want) {
		t.Errorf("%s has the events and cells %v, want %v", name, got, want)
	}
}

func TestEachHistogramCountsItsOwnEventsOnce(t *testing.T) {
	const bins = "bins: [2, 0, 40]"
	r := newWatchedRig(t, menutest.Text+`histograms:
  all: {of: toy_particles, x: pt, `+bins+`}
  cut: {of: toy_particles, x: pt, `+bins+`, cuts: ["pt > 12"]}
  passed: {of: toy_particles, x: pt, `+bins+`, line: hard, stage: 1}
  fired: {of: toy_particles, x: pt, `+bins+`, line: hard}
  square: {of: toy_sum, x: sum, bins: [1, 0, 40], y: highest, y_edges: [26, 100], line: hard}
  sums_aside: {of: toy_sum, x: sum, `+bins+`}
  passed_aside: {of: toy_sum, x: sum, `+bins+`, line: hard, stage: 1}
  fired_aside: {of: toy_fragile, x: none, `+bins+`, line: hard}
`)
	r.bothStages(toy{}, toy{Pt: []float64{-1}}, toy{Pt: []float64{15}}, toy{Pt: []float64{25, 2}}, toy{Pt: []float64{50}})
	r.await(t, "all", 5, 1, 2, 1, 1)
	r.await(t, "cut", 5, 0, 1, 1, 1)
	r.await(t, "passed", 3, 0, 2, 1, 1)
	r.await(t, "fired", 2, 0, 1, 1, 1)
	r.await(t, "square", 2, 0, 0, 0, 1, 0, 0, 0, 1, 0)
	r.await(t, "sums_aside", 5, 1, 2, 1, 1)
	r.await(t, "passed_aside", 3, 0, 1, 1, 1)
	r.await(t, "fired_aside", 2, 0, 0, 0, 0)
}

func TestSkippedEventsAreCountedAsEligible(t *testing.T) {
	const bins = "bins: [1, 0, 40]"
	r := newWatchedRig(t, menutest.Text+`histograms:
  all: {of: toy_particles, x: pt, `+bins+`}
  thin: {of: toy_particles, x: pt, `+bins+`, sample: 1000000}
  aside: {of: toy_sum, x: sum, `+bins+`}
  passed: {of: toy_sum, x: sum, `+bins+`, line: hard, stage: 1}
  fired: {of: toy_fragile, x: none, `+bins+`, line: hard}
`)
	r.bothStages(slices.Repeat([]toy{{}, {Pt: []float64{15}}, {Pt: []float64{50}}}, 300)...)
	seen, want := r.countsOf(1, "aside")[0], map[string]uint64{"all": 900, "thin": 900, "aside": 900, "passed": 600, "fired": 300}
	if !maps.Equal(r.eligible, want) || seen > 900 {
		t.Errorf("the eligible events are %v, and %d were seen aside", r.eligible, seen)
	}
}

func TestAHistogramsAlgorithmCannotChangeADecision(t *testing.T) {
	t.Parallel()
	r := newWatchedRig(t, menutest.Text+"histograms: {fragile: {of: toy_fragile, x: none, bins: [1, 0, 1]}}")
	var events []toy
	for _, fault := range []menutest.Fault{menutest.Exit, menutest.Panic, menutest.Exhaust, menutest.Spin, 0} {
		events = append(events, toy{Pt: []float64{30}, Fault: fault, InFragile: true})
	}
	for i, o := range r.bothStages(events...) {
		if o.Reason != parcel.Saved {
			t.Errorf("event %d is %+v", i, o)
		}
	}
	r.await(t, "fragile", 1, 0, 0, 0)
	if r.deaths() != 0 {
		t.Errorf("%d of the beam's workers died", r.deaths())
	}
}

func TestAFailingAlgorithmCostsOtherHistogramsNoEvent(t *testing.T) {
	t.Parallel()
	r := newWatchedRigOf(t, 1, menutest.Text+`histograms:
  fragile: {of: toy_fragile, x: none, bins: [1, 0, 1]}
  sound: {of: toy_sum, x: sum, bins: [1, 0, 40]}
`)
	r.bothStages(toy{Pt: []float64{50}, Fault: menutest.Spin, InFragile: true}, toy{Pt: []float64{50}, Fault: menutest.Exit, InFragile: true}, toy{Pt: []float64{30}})
	r.await(t, "sound", 3, 0, 1, 2)
	r.await(t, "fragile", 0, 0, 0, 0) // it pays for its hang with a long rest
}

func TestASlowAlgorithmGetsItsTimeAside(t *testing.T) {
	t.Parallel()
	r := newWatchedRig(t, menutest.Text+"histograms: {slow: {of: slow_aside, x: one, bins: [1, 0, 2]}}")
	r.bothStages(toy{})
	r.await(t, "slow", 1, 0, 1, 0)
}

func init() {
	trigger.Register(trigger.Spec{Name: "toy_copies", Version: 1, Stage: 1, Columns: []string{"pt"}, Needs: []string{"toy_particles"}, New: func(trigger.Setup) trigger.Algorithm {
		return trigger.Func(func(in *trigger.Input, out *trigger.Table) {
			for range in.Needs[0].Len() {
				out.Add(0)
			}
		})
	}})
	trigger.Register(trigger.Spec{Name: "slow_aside", Version: 1, Stage: 2, Columns: []string{"one"}, New: func(trigger.Setup) trigger.Algorithm {
		return trigger.Func(func(_ *trigger.Input, out *trigger.Table) {
			time.Sleep(4 * setAsideLimit)
			out.Add(1)
		})
	}})
}

func TestASampleStaysFairUnderEarlyPrescales(t *testing.T) {
	// Only the prescaled line begins with toy_particles. Where it is dropped, the table is there only for the other line's events.
	r := newWatchedRig(t, `name: m
streams: {physics: {priority: protected}, extra: {priority: low, prescales: [1, 4]}}
lines:
  - {name: blind, stream: physics, sample: 2}
  - {name: soft, stream: extra, stage1: [{algorithm: toy_particles}]}
histograms:
  all: {of: toy_particles, x: pt, bins: [1, 0, 1]}
  tenth: {of: toy_particles, x: pt, bins: [1, 0, 1], sample: 10}
`)
	b := r.load(make([]toy, 4000)...)
	b.Full, b.Setting = false, parcel.Setting{Level: 1, Early: true}
	r.judge(t.Context(), b)
	if all, tenth := r.countsOf(1, "all")[0], r.countsOf(1, "tenth")[0]; all < 900 || all > 1100 || tenth < 70 || tenth > 130 {
		t.Errorf("the histograms saw %d and %d of 4000 events", all, tenth)
	}
}

func TestAnEventBuiltInTwoStepsCountsOnce(t *testing.T) {
	r := newWatchedRig(t, menutest.Text+"histograms: {all: {of: toy_particles, x: pt, bins: [1, 0, 40]}}")
	b := r.load(toy{Pt: []float64{0.5}}, toy{Pt: []float64{30}})
	b.Full, b.Partly = false, true
	r.judge(t.Context(), b)
	b.Partly, b.Skip = false, []bool{true, false}
	r.judge(t.Context(), b)
	r.await(t, "all", 2, 0, 2, 0)
}

func TestAPlotIsAHistogramAndCountsGoToTheirBlocks(t *testing.T) {
	r := newWatchedRig(t, "{name: m, streams: {s: {priority: protected}}, lines: [{name: l, stream: s, stage1: [{algorithm: boards_hit}], stage2: [{algorithm: dimuons}]}]}")
	b := r.load(make([]toy, 5)...)
	b.blocks = []uint64{0, 0, 1, 0, 1}
	r.judge(t.Context(), b)
	masses, edges := r.countsOf(2, "dimuon_mass_mev"), r.specs[1].Axes[0].Edges()
	if bin := slices.Index(masses[1:], 2) - 1; masses[0] != 2 || edges[bin] != 90112 || edges[bin+1] != 94208 {
		t.Errorf("the masses are %v", masses)
	}
	if boards := r.countsOf(1, "hit_board"); !slices.Equal(boards[:19], slices.Concat([]uint64{3, 0}, slices.Repeat([]uint64{3}, 16), []uint64{0})) {
		t.Errorf("the boards are %v", boards)
	}
}

func TestAHugeTableIsLeftOutOfItsHistograms(t *testing.T) {
	text := menutest.Text + "histograms:\n"
	for i := range 1000 {
		text += fmt.Sprintf("  h%d: {of: toy_particles, x: pt, bins: [1, 0, 1]}\n", i)
	}
	r := newWatchedRig(t, text)
	r.bothStages(toy{Pt: make([]float64, 2000)}, toy{Pt: make([]float64, 3)})
	r.await(t, "h999", 1, 0, 3, 0)
}

func TestFillingKeepsWithinItsBudgets(t *testing.T) {
	r := newWatchedRig(t, menutest.Text+"histograms: {all: {of: toy_particles, x: pt, bins: [1, 0, 40]}}")
	b := r.load(toy{})
	b.Full = false
	for range 1000 {
		r.histograms.charge(1, 1<<40)
	}
	r.judge(t.Context(), b)
	if got := r.countsOf(ids.Run(b.Block+1), "all"); !slices.Equal(got, []uint64{0, 0, 0, 0}) || r.eligible["all"] != 1 {
		t.Errorf("a stage that has made too many entries has the counts %v, and %d eligible events", got, r.eligible["all"])
	}
}

func TestHistogramsAreChargedForTheRowsThatTheyTest(t *testing.T) {
	const rows = 10_000
	for name, keys := range map[string]string{"in passing": "of: toy_particles, x: pt", "aside": "of: toy_copies, x: pt"} {
		r := newWatchedRig(t, menutest.Text+"histograms: {none: {"+keys+", bins: [1, 0, 1], cuts: [pt > 100]}}")
		budget := r.histograms.budgets[0]
		budget.SetLimit(1e-9) // so that it gains nothing meanwhile
		before := budget.Tokens()
		r.bothStages(toy{Pt: make([]float64, rows)})
		r.await(t, "none", 1, 0, 0, 0)
		if charged := before - budget.Tokens(); charged < rows {
			t.Errorf("%s, %d rows that fail the cut cost %.0f", name, rows, charged)
		}
	}
}

func TestABatchStopsFillingOnceItsBudgetIsSpent(t *testing.T) {
	var text strings.Builder
	for i := range 500 {
		fmt.Fprintf(&text, "  h%d: {of: toy_particles, x: pt, bins: [1, 0, 1], cuts: [pt == %d]}\n", i, i+1)
	}
	r := newWatchedRig(t, menutest.Text+"histograms:\n"+text.String())
	r.histograms.budgets[0] = rate.NewLimiter(1e-9, 1_000_000) // which is four events
	r.bothStages(slices.Repeat([]toy{{Pt: make([]float64, 500)}}, 100)...)
	if seen := r.countsOf(1, "h0")[0]; seen < 4 || seen > 6 || r.eligible["h0"] != 100 {
		t.Errorf("a histogram has seen %d of %d events", seen, r.eligible["h0"])
	}
}

func TestALinesHistogramHasStageTwosConstants(t *testing.T) {
	const lines = "name: m\nstreams: {s: {priority: protected}}\nlines: [{name: l, stream: s, stage1: [{algorithm: toy_particles}]}]\n"
	const histograms = `histograms:
  first: {of: toy_particles, x: pt, bins: [2, 0, 40], line: l, stage: 1}
  second: {of: toy_particles, x: pt, bins: [2, 0, 40], line: l}
`
	r := newWatchedRig(t, lines+"stage2_calibration: {toy_gain: 2}\n"+histograms)
	r.bothStages(toy{Pt: []float64{15}})
	r.await(t, "first", 1, 0, 1, 0, 0)
	r.await(t, "second", 1, 0, 0, 1, 0)

	r = newWatchedRig(t, lines+histograms)
	r.bothStages(slices.Repeat([]toy{{Pt: []float64{15}}}, 10*asideQueue)...)
	if got := r.countsOf(1, "second"); !slices.Equal(got, []uint64{10 * asideQueue, 0, 10 * asideQueue, 0, 0}) {
		t.Errorf("with the same constants in both stages, the histogram has %v", got)
	}
}

func TestOnlyStageTwoWaitsForANewMenusHistograms(t *testing.T) {
	h := NewHistograms(engine.NewHost(nil), 1)
	r := &watchedRig{rig: newRig(t, PoolConfig{Workers: 1, Histograms: h}), histograms: h, counts: map[string][]uint64{}, eligible: map[string]uint64{}}
	r.menu = menutest.Parse(t, menutest.Text+"histograms: {fired: {of: toy_sum, x: sum, bins: [1, 0, 40], line: hard}}")
	text, _ := r.menu.WatchText()
	watch, _ := menu.ParseWatch(text)
	h.mu.Lock()
	w := h.watch(r.menu)
	w.awaited, w.declared = context.WithCancel(t.Context()) // so that a slow machine cannot end the wait
	h.mu.Unlock()

	b := r.load(toy{Pt: []float64{30}})
	b.Full, r.specs = false, watch.Specs
	r.judge(t.Context(), b)
	b.Full, b.Progress = true, new(atomic.Uint64)
	var judging sync.WaitGroup
	judging.Go(func() { r.judge(t.Context(), b) })
	eventually(t, "stage two shows progress while it waits", func() bool { return b.Progress.Load() > 2 })
	if err := h.Declare(r.menu.Version, "first", watch.Specs, text); err != nil {
		t.Error(err)
	}
	judging.Wait()
	r.await(t, "fired", 1, 0, 1, 0)
}
