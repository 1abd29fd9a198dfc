package dispatch_test

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/dispatch/dispatchtest"
)

// twiceProduction takes a beam at 60 MHz to its end, with ten faults a second.
func twiceProduction(length time.Duration) *dispatchtest.Run {
	r := dispatchtest.NewRun(dispatchtest.Config{
		Builders: dispatchtest.Builders, EventBytes: dispatchtest.EventBytes, Step: time.Millisecond, FaultEvery: 100 * time.Millisecond,
	}, dispatchtest.Beam{Rate: 2 * dispatchtest.Rate, Length: length})
	for !r.Dispatcher.Drained() && r.Now < 2*length+dispatchtest.Buffer {
		r.Advance()
	}
	return r
}

func TestTwiceProductionIsReleasedInTimeOnSmallGrants(t *testing.T) {
	r := twiceProduction(2 * time.Second)
	if !r.Dispatcher.Drained() || r.WorstWait > time.Second || r.MostRidingBytes > 1024 {
		t.Errorf("drained %v, worst wait %v, up to %d bytes of releases on a grant", r.Dispatcher.Drained(), r.WorstWait, r.MostRidingBytes)
	}
}

// BenchmarkTwiceProduction runs on one goroutine, whose time includes the model builders'.
func BenchmarkTwiceProduction(b *testing.B) {
	const length = 20 * time.Second
	var r *dispatchtest.Run
	for b.Loop() {
		r = twiceProduction(length)
	}
	seconds := b.Elapsed().Seconds() / float64(b.N)
	b.ReportMetric(float64(r.Slices)/length.Seconds(), "slices/beam-s")
	b.ReportMetric(float64(r.Reports)/length.Seconds(), "reports/beam-s")
	b.ReportMetric(float64(r.Slices)/seconds, "slices/s")
	b.ReportMetric(float64(r.RidingBytes)/float64(r.Slices), "riding-B")
	b.ReportMetric(float64(r.MostRidingBytes), "most-riding-B")
	b.ReportMetric(float64(r.WorstWait.Milliseconds()), "worst-wait-ms")
}
