package fetch

import (
	"slices"
	"testing"
	"time"
)

func TestATraceTellsWhenHalfMostAndAllOfTheReadoutsHadSent(t *testing.T) {
	const ms = time.Millisecond
	j := &Job{waits: make(waits, 11), step: &step{}}
	j.span.begin(1000*ms, 5*ms)
	for readout, took := range []time.Duration{10, 20, 30, 400, 40, 50, 60, 70, 80, 90} { // the eleventh is not asked
		j.waits.add(readout, took*ms)
		j.noteLanded(readout, arrival{granted: 1003 * ms, ended: (1000 + took) * ms})
	}
	j.span.end(12 * ms)
	j.span.begin(1500*ms, 12*ms)
	j.noteLanded(0, arrival{granted: 1500 * ms, ended: 1600 * ms})
	j.span.end(50 * ms)
	want := []any{"half_ms", int64(50), "most_ms", int64(90), "last_ms", int64(400), "last", 3, "last_asked_ms", int64(3), "pieces", int32(10), "stood_ms", int64(7), "steps", 2}
	if got := j.Trace(); !slices.Equal(got, want) {
		t.Errorf("the trace is %v; want %v", got, want)
	}
}
