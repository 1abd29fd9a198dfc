// Package trend follows how fast the buffer's fill changes.
package trend

import "time"

// window is the time over which the trend is taken. Stage two frees whole
// segments, so a shorter one would see mostly noise.
const window = 3 * time.Second

// Trend keeps the recent samples of a value. The zero value is ready for use.
type Trend struct {
	samples []sample // the newest, and those back to the first older than window
}

type sample struct {
	at    time.Duration
	value float64
}

// Observe records the value at a time, which is counted from any fixed moment.
func (t *Trend) Observe(now time.Duration, value float64) {
	t.samples = append(t.samples, sample{now, value})
	for len(t.samples) > 2 && now-t.samples[1].at >= window {
		t.samples = t.samples[1:]
	}
}

// PerSecond is the value's change, or 0 until it has been watched for long enough.
func (t *Trend) PerSecond() float64 {
	if len(t.samples) == 0 {
		return 0
	}
	first, last := t.samples[0], t.samples[len(t.samples)-1]
	if last.at-first.at < window/3 {
		return 0
	}
	return (last.value - first.value) / (last.at - first.at).Seconds()
}
