package monitor

import (
	"fmt"
	"testing"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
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
