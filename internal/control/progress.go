package control

import (
	"time"

	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
)

// slopeWindow is the time over which the buffer's trend is taken. Stage two frees
// whole segments, so a shorter one would see mostly noise.
const slopeWindow = 10 * time.Second

// slope is the buffer's recent fills: the newest, and those back to the first older than slopeWindow.
type slope []fillAt

type fillAt struct {
	fill float64
	at   time.Time
}

// forecast notes the buffer's fill, and says where it is going.
func (s *slope) forecast(b *api.Buffer, now time.Time) {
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
	if watched := now.Sub(oldest.at); watched >= slopeWindow/3 {
		b.FillPerS = (b.Fill - oldest.fill) / watched.Seconds()
	}
	if b.FillPerS > 0 {
		b.FullInS = (1 - b.Fill) / b.FillPerS
	} else if b.FillPerS < 0 {
		b.EmptyInS = b.Fill / -b.FillPerS
	}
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
