package monitor

import (
	"cmp"
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// slopeWindow is the time over which the buffer's trend is taken. Stage two frees
// whole segments, so a shorter one would see mostly noise.
const slopeWindow = 10 * time.Second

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
	oldest := (*s)[0]
	b.FillPerS, b.FullInS, b.EmptyInS = 0, 0, 0
	if watched := now.Sub(oldest.at); watched >= slopeWindow/3 && o.Backlog.OldestOpenS >= slopeWindow.Seconds()/3 && s.moved() {
		b.FillPerS = (b.Fill - oldest.fill) / watched.Seconds()
	}
	if b.FillPerS > 0 {
		b.FullInS = max(model.ParkingStopsAtPercent/100.0-b.Fill, 0) / b.FillPerS
	} else if b.FillPerS < 0 {
		b.EmptyInS = b.Fill / -b.FillPerS
	}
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
	if b := o.Backlog; p.moved.IsZero() || b.Held || b.Segments == 0 || p.segments == 0 || b.Segments < p.segments || judged > p.judged {
		p.moved = o.Time
	}
	p.segments, p.judged = o.Backlog.Segments, judged
	return o.Time.Sub(p.moved)
}
