package dispatch

import (
	"math"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/wire"
)

func TestSlicesKeepTheirSizeWhenAllFetchingIsAWait(t *testing.T) {
	b := newBench(1)
	result := wire.Result{Ending: wire.Durable, Bytes: 100 * 120000, Fetching: 20 * ms, Waited: 20 * ms, Judging: 10 * ms, Busy: 30 * ms}
	finish := func() {
		b.now += 30 * ms
		b.measure(b.now, &attempt{builder: b.all[0], slice: ids.Range{End: 100}, each: wholeEvent, given: b.now - 30*ms}, result)
		b.plan(b.now, 30*ms)
	}
	for range 500 {
		finish()
	}
	want := b.sliceEvents(b.all[0], wholeEvent)
	for _, result.Unjudged = range []int{100, 0, 0} {
		finish()
	}
	if got := b.sliceEvents(b.all[0], wholeEvent); got != want || math.IsNaN(b.flow.pace) || math.IsInf(b.flow.pace, 0) {
		t.Errorf("a slice had %d events, and has %d after one was parked whole; the pace is %v", want, got, b.flow.pace)
	}
}

func TestTheFirstResultSizesSlicesByTheirCost(t *testing.T) {
	b := newBench(1)
	b.measure(b.now, &attempt{builder: b.all[0], slice: ids.Range{End: 200}, each: wholeEvent},
		wire.Result{Bytes: 200 * 120000, Judging: 400 * ms, Busy: 400 * ms})
	if got := b.sliceEvents(b.all[0], wholeEvent); got != uint64(judgingTarget/(2*ms)) {
		t.Errorf("a slice has %d events of 2 ms each", got)
	}
}
