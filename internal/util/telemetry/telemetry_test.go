package telemetry

import (
	"encoding/json"
	"math"
	"sync"
	"testing"
)

func TestEveryValueFallsInItsBucket(t *testing.T) {
	for shift := range 63 {
		for _, value := range []int64{1<<shift - 1, 1 << shift, 1<<shift + 1<<shift/3, math.MaxInt64 >> shift} {
			bucket := bucketOf(value)
			if low, high := bounds(bucket); bucket >= buckets || value < low || value > high || high-low > low/subBuckets {
				t.Errorf("%d is in bucket %d, from %d to %d", value, bucket, low, high)
			}
		}
	}
}

func TestSnapshotsMergeThroughJSON(t *testing.T) {
	var total Snapshot
	for node := range int64(4) {
		s := NewSet()
		var all sync.WaitGroup
		for range 5 {
			all.Go(func() {
				for v := range int64(25_000) {
					s.Histogram("us").Record(node*25_000+v+1, 2)
					s.Counter("events").Add(1)
				}
			})
		}
		all.Wait()
		s.Gauge("fill").Raise(float64(3 - node))
		s.Gauge("fill").Raise(0.5)
		s.Gauge("fill").Set(math.NaN())
		text, err := json.Marshal(s.Snapshot())
		var got Snapshot
		if err != nil || json.Unmarshal(text, &got) != nil || len(text) > 1500 {
			t.Fatalf("%d bytes, %v", len(text), err)
		}
		total.Merge(got)
	}
	d := total.Histograms["us"]
	if total.Counters["events"] != 500_000 || total.Gauges["fill"] != 3 || d.Count() != 1_000_000 || d.Quantile(1) != 100_000 {
		t.Errorf("counters %v, gauges %v, count %d, max %d", total.Counters, total.Gauges, d.Count(), d.Max)
	}
	for _, q := range []float64{0.001, 0.5, 0.99} {
		if got := float64(d.Quantile(q)); math.Abs(got/(q*100_000)-1) > 0.032 {
			t.Errorf("quantile %v is %v", q, got)
		}
	}
}

func TestSinceForgetsTheEarlierPeak(t *testing.T) {
	var h Histogram
	h.Record(9000, 3)
	earlier := h.Distribution()
	h.Record(20, 5)
	if d := h.Distribution().Since(earlier); d.Count() != 5 || d.Max != 20 || d.Bins()[0] != (Bin{20, 21, 5}) {
		t.Errorf("got %+v", d)
	}
}

func TestRecordingAllocatesNothing(t *testing.T) {
	for _, s := range []*Set{nil, NewSet()} {
		h, c, g := s.Histogram("h"), s.Counter("c"), s.Gauge("g")
		if n := testing.AllocsPerRun(100, func() { h.Record(77, 1); c.Add(1); g.Set(1) }); n != 0 {
			t.Errorf("%v allocations", n)
		}
	}
}

func FuzzDistribution(f *testing.F) {
	f.Add([]byte(`{"max":5,"first":-3,"counts":[1,-2,3,4]}`))
	f.Add([]byte(`{"max":5,"first":959,"counts":[1,2]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		var d Distribution
		if json.Unmarshal(text, &d) != nil {
			return
		}
		if d.Quantile(0.5) > d.Max || len(d.Plus(d).Counts) > buckets || d.Since(d).Count() != 0 {
			t.Errorf("inconsistent: %+v", d)
		}
	})
}

func BenchmarkRecord(b *testing.B) {
	var h Histogram
	for v := int64(0); b.Loop(); v++ {
		h.Record(v&0xffff, 1)
	}
}
