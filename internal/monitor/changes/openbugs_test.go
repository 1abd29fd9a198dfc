package changes

import (
	"testing"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/harness/openbug"
)

func (r *rig) foundAfter(seconds int) string {
	for range seconds {
		r.second()
	}
	return r.found()
}

func TestOpenBugAFaultAmongABoardsFirstEntriesBecomesUsual(t *testing.T) {
	skipIfShort(t)
	r, factor := withBroadBoard(t, 0.05)
	r.stays("", 20)
	*factor = 0.5
	openbug.Expect(t, r.foundAfter(1100) == "", "a fault that begins before a board has given about 80 entries can become usual")
}

func withOneAxis(t *testing.T, bins int) *rig {
	return newRig(t, histogram.Spec{Name: "phi", Alarm: 5, Axes: []histogram.Axis{{Column: "phi", Bins: bins, High: 1}}})
}

func TestOpenBugRowsThatComeInClumpsRaiseAFalseAlarm(t *testing.T) {
	alarms := func(clumped bool) (raised bool) {
		r := withOneAxis(t, 64)
		r.eventsPerS, r.event = 500, func() {
			for phi, hits := r.Float64(), 20*min(r.IntN(10), 1); hits < 20; hits++ { // one event in ten has any
				if !clumped {
					phi = r.Float64()
				}
				r.enter(phi)
			}
		}
		for range 120 {
			raised = r.foundAfter(1) != "" || raised
		}
		return raised
	}
	if alarms(false) {
		t.Fatal("independent entries raise the alarm")
	}
	openbug.Expect(t, alarms(true), "a steady histogram raises the alarm if an event's many rows share a sparse bin")
}

func TestOpenBugShortRunsHideAChangeOfASparseHistogram(t *testing.T) {
	foundWithRunsOf := func(seconds int) string {
		r, value := withOneAxis(t, 10), 0.9
		r.eventsPerS, r.event = 12, func() { r.enter(value) }
		r.stays("", 60)
		value = 0.2
		for range 200 / seconds {
			r.at.Run, r.at.Block, r.h.Events, r.h.Cells = r.at.Run+1, 0, 0, make([]uint64, len(r.h.Cells))
			r.foundAfter(seconds)
		}
		return r.found()
	}
	if foundWithRunsOf(200) == "" {
		t.Fatal("the change is missed in a long run")
	}
	openbug.Expect(t, foundWithRunsOf(20) == "", "a change is missed if no run has three periods of its histogram")
}

func TestOpenBugAReferenceThatDoesNotMatchIsIgnored(t *testing.T) {
	spec := massSpec
	spec.Reference = 1 // which has no counts of this form, so the histogram comes without them
	r := newRig(t, spec)
	r.event = func() { r.enter(3.2 + 0.03*r.NormFloat64()) }
	openbug.Expect(t, r.foundAfter(60) == "", "nothing says that a histogram is not held against the reference that it names")
}
