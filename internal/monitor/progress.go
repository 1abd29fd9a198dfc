package monitor

import (
	"cmp"
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// slopeWindow is the time over which the buffer's trend is taken. Stage two frees
// whole segments, so a shorter one would see mostly noise.
const slopeWindow = 10 * time.Second

// A change of the fill by surge within surgeWindow is no noise, and is shown at once.
const surge, surgeWindow = 0.05, 2 * time.Second

// slope is the buffer's recent fill levels, from the last one older than slopeWindow to the newest.
type slope []fillAt

type fillAt struct {
	fill float64
	at   time.Time
}

// forecast records the buffer's fill level, and predicts when it will be full or empty. While stage two keeps up, the
// level only wobbles with the few segments in flight, and no trend is shown.
func (s *slope) forecast(o *observation) {
	b, now := &o.Buffer, o.Time
	if b.Bytes == 0 {
		*s = nil
		return
	}
	*s = append(*s, fillAt{b.Fill, now})
	for len(*s) > 2 && now.Sub((*s)[1].at) >= slopeWindow {
		*s = (*s)[1:]
	}
	oldest, recent := (*s)[0], s.before(now.Add(-surgeWindow))
	b.FillPerS, b.FullInS, b.EmptyInS, b.PrescalesInS = 0, 0, 0, 0
	if watched := now.Sub(recent.at); math.Abs(b.Fill-recent.fill) >= surge && watched >= surgeWindow/4 {
		b.FillPerS = (b.Fill - recent.fill) / watched.Seconds()
	} else if watched := now.Sub(oldest.at); watched >= slopeWindow/3 && o.Backlog.OldestOpenS >= slopeWindow.Seconds()/3 && s.moved() {
		b.FillPerS = (b.Fill - oldest.fill) / watched.Seconds()
	}
	const stopsAt = model.ParkingStopsAtPercent / 100.0
	// Writers stop when their next parcel does not fit, which is a little short of the mark.
	switch b.Stopped = b.Fill >= stopsAt-0.001 || b.Fill >= stopsAt-0.01 && math.Abs(b.Fill-recent.fill) < 1e-9; {
	case b.Stopped:
	case b.FillPerS > 0:
		if b.FullInS = (stopsAt - b.Fill) / b.FillPerS; o.Level == 0 {
			b.PrescalesInS = max(o.bufferMark(bufferHigh)-b.Fill, 0) / b.FillPerS
		}
	case b.FillPerS < 0:
		b.EmptyInS = b.Fill / -b.FillPerS
	}
}

// before is the last fill that was recorded up to a time, or else the first of all.
func (s slope) before(t time.Time) fillAt {
	return s[max(slices.IndexFunc(s, func(f fillAt) bool { return f.at.After(t) })-1, 0)]
}

// moved reports whether the last third of the fills lies wholly above or below the first third, and so shows more than a zigzag.
func (s slope) moved() bool {
	third, byFill := (len(s)+2)/3, func(a, b fillAt) int { return cmp.Compare(a.fill, b.fill) }
	first, last := s[:third], s[len(s)-third:]
	return slices.MinFunc(last, byFill).fill > slices.MaxFunc(first, byFill).fill || slices.MaxFunc(last, byFill).fill < slices.MinFunc(first, byFill).fill
}

// progress tells for how long stage two has had work and done none.
type progress struct {
	segments int
	judged   int64
	moved    time.Time
}

func (p *progress) idle(o *observation) time.Duration {
	var judged int64
	for _, node := range o.live(site.Farm) {
		judged += node.last.Metrics.Histograms["stage2_ns"].Count()
	}
	if b := o.Backlog; p.moved.IsZero() || b.Held && len(b.ResumedRuns) == 0 || b.Segments <= b.Waiting || p.segments == 0 || b.Segments < p.segments || judged > p.judged {
		p.moved = o.Time
	}
	p.segments, p.judged = o.Backlog.Segments, judged
	return o.Time.Sub(p.moved)
}
