package monitor

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/monitor/changes"
	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/boardwatch"
)

func TestAChangeOfContentsIsShownUntilItsBoardIsMasked(t *testing.T) {
	r := newRig(t)
	sizes := model.Histogram{Spec: boardwatch.Specs(16, nil)[0]}
	mass := model.Histogram{Spec: histogram.Spec{Name: "mass", Alarm: 5, Axes: []histogram.Axis{{Column: "mass", Bins: 2, High: 2}}}}
	sizes.Cells, mass.Cells = make([]uint64, sizes.Spec.Cells()), make([]uint64, mass.Spec.Cells())
	bytes, peak := map[int]float64{}, 1
	second := func() {
		sizes.Cells, mass.Cells = append([]uint64(nil), sizes.Cells...), append([]uint64(nil), mass.Cells...)
		sizes.Events, mass.Events, mass.Cells[peak] = sizes.Events+100, mass.Events+100, mass.Cells[peak]+100
		for board := range 16 {
			y := sizes.Spec.Axes[1]
			sizes.Cells[(board+1)*(y.Bins+2)+y.Cell(200+bytes[board])] += 100
		}
		r.CheckContents(func(ids.Run, string) ([]model.Histogram, error) { return []model.Histogram{sizes, mass}, nil }, r.now)
	}
	const taking = "Taking data, live time 100%"
	r.pass(30, second)
	bytes[3] = -100
	changed := r.block()
	r.pass(17, second)
	r.shows(taking, view.Warning, boardChanged)
	r.recorded(boardChanged, "board 3", fmt.Sprint("block ", changed-6, " of run 1"), "board_sizes shows bytes at 50%")

	r.elect()
	peak = 2
	r.pass(1, second)
	r.shows("Run in progress, rates not known yet", view.Warning, boardChanged)
	r.pass(17, second)
	r.shows(taking, view.Warning, boardChanged, histogramChanged)
	r.recorded(histogramChanged, "mass shows")

	r.ledger.Status.Masked = parcel.SetOf(3)
	r.pass(1, second)
	if raised, _ := r.logbook.Raised(boardChanged); raised {
		t.Error("a masked board is still named")
	}
}

func TestAFurtherChangeOfContentsMustBeAcknowledgedAgain(t *testing.T) {
	r, peaks := newRig(t), []int{1, 1}
	var histograms []model.Histogram
	for _, name := range []string{"mass", "gain"} {
		histograms = append(histograms, model.Histogram{
			Spec: histogram.Spec{Name: name, Alarm: 5, Axes: []histogram.Axis{{Column: name, Bins: 2, High: 2}}}, Cells: make([]uint64, 4),
		})
	}
	second := func() {
		for i, peak := range peaks {
			h := &histograms[i]
			h.Cells = append([]uint64(nil), h.Cells...)
			h.Events, h.Cells[peak] = h.Events+100, h.Cells[peak]+100
		}
		r.CheckContents(func(ids.Run, string) ([]model.Histogram, error) { return histograms, nil }, r.now)
	}
	r.pass(30, second)
	for i := range peaks {
		peaks[i] = 2
		r.pass(17, second)
		if raised, acknowledged := r.logbook.Raised(histogramChanged); !raised || acknowledged {
			t.Fatalf("after change %d, the alarm is raised: %v, and acknowledged: %v", i+1, raised, acknowledged)
		}
		r.acknowledge(histogramChanged)
		r.pass(17, second)
		if _, acknowledged := r.logbook.Raised(histogramChanged); !acknowledged {
			t.Fatal("the acknowledgement has lapsed with no further change")
		}
	}
}

func TestAChangeOfContentsBecomesUsualOnlyIfItIsCalledSo(t *testing.T) {
	r, peak := newRig(t), 1
	h := model.Histogram{Spec: histogram.Spec{Name: "mass", Alarm: 5, Axes: []histogram.Axis{{Column: "mass", Bins: 2, High: 2}}}, Cells: make([]uint64, 4)}
	raisedAfter := func(seconds int) bool {
		r.pass(seconds, func() {
			h.Cells = append([]uint64(nil), h.Cells...)
			h.Events, h.Cells[peak] = h.Events+100, h.Cells[peak]+100
			r.CheckContents(func(ids.Run, string) ([]model.Histogram, error) { return []model.Histogram{h}, nil }, r.now)
		})
		raised, _ := r.logbook.Raised(histogramChanged)
		return raised
	}
	raisedAfter(30)
	peak = 2
	raisedAfter(17)
	r.acknowledge(histogramChanged)
	raisedAfter(5)
	if r.nextRun(); !raisedAfter(60) {
		t.Fatal("a fault that was acknowledged has become usual")
	}
	for _, again := range []bool{false, true} {
		if _, _, idle := r.Acknowledge("", histogramChanged, "ada", true, true, r.now); idle != again {
			t.Errorf("given again: %v, it has nothing to do: %v", again, idle)
		}
	}
	r.lookNow()
	r.elect()
	raisedAfter(5)
	if r.nextRun(); raisedAfter(60) {
		t.Error("a change that was meant is still named in the next run")
	}
}

// massGrowth is some blocks of a run, each of a second, with 100 events in one bin of two.
func massGrowth(run ids.Run, first, end uint64, peak int) changes.Growth {
	g := changes.Growth{Run: run, Menu: "old", Blocks: ids.Of(ids.Range{First: first, End: end}), BlockLength: time.Second}
	g.Spec = histogram.Spec{Name: "mass", Stage: 2, Alarm: 5, Axes: []histogram.Axis{{Column: "mass", Bins: 2, High: 2}}}
	g.Events, g.Cells = 100*(end-first), make([]uint64, 4)
	g.Cells[peak] = g.Events
	return g
}

// drain has stage two judge some seconds of each of these runs, as fast as they were taken. peaks is by run.
func (r *rig) drain(seconds int, peaks map[ids.Run]int) (raised bool) {
	block := uint64(0)
	r.pass(seconds, func() {
		var growth []changes.Growth
		for run, peak := range peaks {
			growth = append(growth, massGrowth(run, block, block+1, peak))
		}
		block++
		r.CheckBacklog(growth, r.now)
	})
	raised, _ = r.logbook.Raised(histogramChanged)
	return raised
}

func TestAChangeInABacklogIsShownBetweenFillsAndBesideASoundRun(t *testing.T) {
	r := newRig(t)
	r.run().Ended = true
	if r.drain(60, map[ids.Run]int{11: 1}) {
		t.Fatal("a sound backlog raises the alarm")
	}
	r.elect()
	if !r.drain(20, map[ids.Run]int{12: 2, 13: 1}) {
		t.Fatal("a changed backlog raises no alarm")
	}
	r.recorded(histogramChanged, "block 0 of run 12", "mass shows", "the usual")
	if r.elect(); !r.drain(500, map[ids.Run]int{14: 1}) || r.drain(200, nil) {
		t.Error("the alarm does not stand for ten minutes")
	}
}

func TestAChangeInABacklogCanBeCalledUsual(t *testing.T) {
	r := newRig(t)
	r.drain(60, map[ids.Run]int{11: 1})
	if !r.drain(20, map[ids.Run]int{12: 2}) {
		t.Fatal("a changed backlog raises no alarm")
	}
	r.Acknowledge("", histogramChanged, "ada", true, true, r.now)
	if r.drain(700, nil) || r.drain(60, map[ids.Run]int{13: 2}) {
		t.Error("a change that was meant is still named")
	}
	if !r.drain(20, map[ids.Run]int{14: 1}) {
		t.Error("the new counts have not become usual")
	}
}

func TestABacklogThatArrivesAtOnceIsJudgedByItsBeamTime(t *testing.T) {
	for blocks, want := range map[uint64]bool{6: false, 25: true} {
		r, g := newRig(t), massGrowth(12, 0, blocks, 2)
		g.Reference = &model.ReferenceHistogram{Run: 1, Events: 5000, Cells: []uint64{0, 5000, 0, 0}}
		r.CheckBacklog([]changes.Growth{g}, r.now)
		if raised := r.drain(60, nil); raised != want {
			t.Errorf("after a change of %d s, the alarm is raised: %v", blocks, raised)
		}
	}
}

func TestABacklogStartsFromWhatTheBeamHasShownToBeUsual(t *testing.T) {
	r := newRig(t)
	live := massGrowth(1, 0, 0, 1).Histogram
	r.pass(60, func() {
		live.Cells = []uint64{0, live.Events + 100, 0, 0}
		live.Events += 100
		r.CheckContents(func(ids.Run, string) ([]model.Histogram, error) { return []model.Histogram{live}, nil }, r.now)
	})
	g := massGrowth(1, 60, 90, 2)
	g.Menu = r.lines.Version()
	if r.CheckBacklog([]changes.Growth{g}, r.now); r.drain(2, nil) {
		t.Error("the counts of the run that is taking beam are checked twice")
	}
	r.nextRun()
	r.pass(1, nil)
	if r.CheckBacklog([]changes.Growth{g}, r.now); !r.drain(2, nil) {
		t.Error("the rest of the run raises no alarm")
	}
}

func TestABurstInABacklogOfLongBlocksRaisesNothing(t *testing.T) {
	for burstAt := uint64(40); burstAt < 64; burstAt++ {
		r := newRig(t)
		for second := range uint64(80) {
			g := massGrowth(12, second/20, second/20+1, map[bool]int{false: 1, true: 2}[second-burstAt < 2])
			g.BlockLength, g.Reference = 20*time.Second, &model.ReferenceHistogram{Run: 1, Events: 5000, Cells: []uint64{0, 5000, 0, 0}}
			if r.CheckBacklog([]changes.Growth{g}, r.now); r.drain(1, nil) {
				t.Fatalf("a burst in second %d raises the alarm", burstAt)
			}
		}
	}
}

func TestAChangeThatDrainsAtOnceInThePresentRunIsShown(t *testing.T) {
	r, sum := newRig(t), massGrowth(1, 0, 0, 1).Histogram
	sum.Reference = &model.ReferenceHistogram{Run: 9, Events: 5000, Cells: []uint64{0, 5000, 0, 0}}
	arrive := func(first, end uint64, peak int) {
		g := massGrowth(1, first, end, peak)
		sum.Cells = slices.Clone(sum.Cells)
		sum.Events, sum.Cells[peak] = sum.Events+g.Events, sum.Cells[peak]+g.Events
		r.CheckBacklog([]changes.Growth{g}, r.now)
		r.CheckContents(func(ids.Run, string) ([]model.Histogram, error) { return []model.Histogram{sum}, nil }, r.now)
		r.pass(1, nil)
	}
	arrive(0, 0, 1)
	arrive(0, 25, 2)
	r.recorded(histogramChanged, "mass shows")
	for block := range uint64(10) {
		arrive(25+block, 26+block, 1)
	}
	if raised, _ := r.logbook.Raised(histogramChanged); raised {
		t.Error("the alarm outlasts the repair")
	}
}

// raisesAtOnce reports whether a backlog with these cells and 100 events a second raises the alarm, if it arrives as one sum.
func raisesAtOnce(t *testing.T, seconds uint64, cells ...uint64) bool {
	r, g := newRig(t), massGrowth(12, 0, seconds, 1)
	g.Cells, g.Reference = cells, &model.ReferenceHistogram{Run: 1, Events: 5000, Cells: []uint64{0, 5000, 0, 0}}
	r.CheckBacklog([]changes.Growth{g}, r.now)
	return r.drain(60, nil)
}

func TestABurstInABacklogThatArrivesAtOnceRaisesNothing(t *testing.T) {
	if raisesAtOnce(t, 22, 0, 2200, 1700, 0) {
		t.Error("a burst of further entries raises the alarm")
	}
	if raisesAtOnce(t, 22, 0, 1700, 500, 0) {
		t.Error("entries that moved for five seconds raise the alarm")
	}
	if !raisesAtOnce(t, 60, 0, 4000, 2000, 0) {
		t.Error("entries that moved for twenty seconds raise no alarm")
	}
}
