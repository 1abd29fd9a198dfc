package dispatch

import "time"

// trendWindow is the time over which the trend is taken. Stage two frees whole
// segments, so a shorter one would see mostly noise.
const trendWindow = 3 * time.Second

// trend keeps the recent samples of a value. The zero value is ready for use.
type trend struct {
	samples []sample // the newest, and those back to the first older than trendWindow
}

type sample struct {
	at    time.Duration
	value float64
}

// observe records the value at a time, which is counted from any fixed moment.
func (t *trend) observe(now time.Duration, value float64) {
	t.samples = append(t.samples, sample{now, value})
	for len(t.samples) > 2 && now-t.samples[1].at >= trendWindow {
		t.samples = t.samples[1:]
	}
}

// perSecond is the value's change, or 0 until it has been watched for long enough.
func (t *trend) perSecond() float64 {
	if len(t.samples) == 0 {
		return 0
	}
	first, last := t.samples[0], t.samples[len(t.samples)-1]
	if last.at-first.at < trendWindow/3 {
		return 0
	}
	return (last.value - first.value) / (last.at - first.at).Seconds()
}
