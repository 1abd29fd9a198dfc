package ledger

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

func TestARunKeepsAReadoutsWordThatItLackedEvents(t *testing.T) {
	r := newRig(t, 2)
	r.nextAt(3)
	r.nextAt(4)
	r.cut(7, true)
	r.park(span(0, 700), 0, 1)
	r.drain(0, 1)
	r.pass(3 * time.Second)
	beat := nodeapi.Heartbeat{Node: site.Node{Role: site.Readout}, Lacked: map[ids.Fill]ids.Set{1: {{First: 5, End: 9}, {First: 650, End: 651}}, 9: {{End: 900}}}}
	if r.NoteLacking(&beat, r.clock); slices.ContainsFunc(r.Runs(), func(run model.RunInfo) bool { return !run.Drained || run.Lacking != nil }) {
		t.Fatalf("a finished run of whole events has changed: %+v", r.Runs())
	}
	for _, run := range r.fills.Get(1).Runs {
		run.Totals.Incomplete = 1
	}
	r.NoteLacking(&beat, r.clock)
	r.NoteLacking(&beat, r.clock)
	for _, upset := range []func(){func() {}, r.elect, func() { r.restore(nil); r.recover() }} {
		r.pass(3 * time.Second)
		upset()
		r.pass(3 * time.Second)
		if runs := r.Runs(); !slices.Equal(runs[0].Lacking, []int{0}) || runs[1].Lacking != nil || !slices.Equal(runs[2].Lacking, []int{0}) {
			t.Fatalf("the runs are %+v", runs)
		}
	}
}
