package planner

import (
	"math"
	"testing"

	"valmont.example/kestrel/internal/proto/wire"
)

func TestSlicesKeepTheirSizeWhenAllFetchingIsAWait(t *testing.T) {
	b, now := forReadouts(8), 0*ms
	result := wire.Result{Ending: wire.Durable, Bytes: 100 * 120000, Fetching: 20 * ms, Waited: 20 * ms, Judging: 10 * ms, Busy: 30 * ms}
	finish := func() {
		now += 30 * ms
		b.Measure(now, whole(100, now-30*ms), result)
		b.Tick(now, 30*ms, 0, 0)
	}
	for range 500 {
		finish()
	}
	want := b.sliceEvents(28<<20, wholeEvent)
	for _, result.Unjudged = range []int{100, 0, 0} {
		finish()
	}
	if got := b.sliceEvents(28<<20, wholeEvent); got != want || math.IsNaN(b.flow.pace) || math.IsInf(b.flow.pace, 0) {
		t.Errorf("a slice had %d events, and has %d after one was parked whole; the pace is %v", want, got, b.flow.pace)
	}
}

func TestTheFirstResultSizesSlicesByTheirCost(t *testing.T) {
	b := forReadouts(8)
	b.Measure(0, whole(200, 0),
		wire.Result{Bytes: 200 * 120000, Judging: 400 * ms, Busy: 400 * ms})
	if got := b.sliceEvents(28<<20, wholeEvent); got != uint64(judgingTarget/(2*ms)) {
		t.Errorf("a slice has %d events of 2 ms each", got)
	}
}
