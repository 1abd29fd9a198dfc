package telemetry

import (
	"math"
	"math/bits"
	"slices"
	"sync/atomic"
)

// Values below 32 have a bucket each; above that every doubling has 16, so the
// middle of a bucket is within 3.2% of any value in it.
const (
	subBits    = 4
	subBuckets = 1 << subBits
	buckets    = (64 - subBits) * subBuckets
)

func bucketOf(value int64) int {
	shift := max(bits.Len64(uint64(value))-subBits-1, 0)
	return shift*subBuckets + int(value>>shift)
}

// bounds returns the least and greatest value of a bucket.
func bounds(bucket int) (low, high int64) {
	shift := max(bucket/subBuckets-1, 0)
	low = int64(bucket-shift*subBuckets) << shift
	return low, low + (1<<shift - 1)
}

// Histogram is the distribution of a quantity since the process started. Many
// goroutines may record at once without a lock.
type Histogram struct {
	max    atomic.Int64
	counts [buckets]atomic.Int64
}

// Record notes that value occurred count times. Negative values count as 0.
func (h *Histogram) Record(value, count int64) {
	if h == nil || count <= 0 {
		return
	}
	value = max(value, 0)
	for old := h.max.Load(); value > old && !h.max.CompareAndSwap(old, value); {
		old = h.max.Load()
	}
	h.counts[bucketOf(value)].Add(count)
}

// Distribution returns a copy of what has been recorded.
func (h *Histogram) Distribution() Distribution {
	if h == nil {
		return Distribution{}
	}
	var counts [buckets]int64
	for i := range counts {
		counts[i] = h.counts[i].Load()
	}
	return trimmed(&counts, h.max.Load())
}

// Distribution is a histogram at one moment. Its methods accept any value that a
// peer may send: buckets out of range are ignored.
type Distribution struct {
	// Max is the exact greatest value.
	Max int64 `json:"max"`
	// Counts holds the buckets from First to the last one in use.
	First  int     `json:"first,omitempty"`
	Counts []int64 `json:"counts,omitempty"`
}

func trimmed(counts *[buckets]int64, greatest int64) Distribution {
	first, end := 0, buckets
	for end > 0 && counts[end-1] == 0 {
		end--
	}
	if end == 0 {
		return Distribution{}
	}
	for counts[first] == 0 {
		first++
	}
	_, top := bounds(end - 1)
	return Distribution{Max: min(greatest, top), First: first, Counts: slices.Clone(counts[first:end])}
}

// used yields each bucket that holds something, in rising order.
func (d Distribution) used(yield func(bucket int, count int64) bool) {
	for i, count := range d.Counts {
		if bucket := d.First + i; bucket >= 0 && bucket < buckets && count > 0 && !yield(bucket, count) {
			return
		}
	}
}

// Bin is one bucket: Count values from Low up to, but not including, High.
type Bin struct {
	Low   float64 `json:"low"`
	High  float64 `json:"high"`
	Count int64   `json:"count"`
}

// Bins returns the buckets that hold something, in rising order.
func (d Distribution) Bins() []Bin {
	var bins []Bin
	for bucket, count := range d.used {
		low, high := bounds(bucket)
		bins = append(bins, Bin{Low: float64(low), High: float64(high) + 1, Count: count})
	}
	return bins
}

// Count returns how many values were recorded.
func (d Distribution) Count() int64 {
	var total int64
	for _, count := range d.used {
		total += count
	}
	return total
}

// Quantile returns, within 3.2%, the value that a share q of all values does not
// exceed. It is 0 when there are none, and exact for q = 1.
func (d Distribution) Quantile(q float64) int64 {
	rank := int64(math.Ceil(q * float64(d.Count())))
	for bucket, count := range d.used {
		if rank -= count; rank <= 0 && q < 1 {
			low, high := bounds(bucket)
			return min(low+(high-low)/2, d.Max)
		}
	}
	return d.Max
}

// Plus returns the distribution of both sets of values together.
func (d Distribution) Plus(other Distribution) Distribution {
	var counts [buckets]int64
	for bucket, count := range d.used {
		counts[bucket] = count
	}
	for bucket, count := range other.used {
		counts[bucket] += count
	}
	return trimmed(&counts, max(d.Max, other.Max))
}

// Since returns what was recorded after earlier, a previous state of the same
// histogram. Its Max is an upper bound, within 6.3%.
func (d Distribution) Since(earlier Distribution) Distribution {
	var counts [buckets]int64
	for bucket, count := range d.used {
		counts[bucket] = count
	}
	for bucket, count := range earlier.used {
		counts[bucket] = max(counts[bucket]-count, 0)
	}
	return trimmed(&counts, d.Max)
}
