package fetch

import (
	"io"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

// linkLag is what one link knows of the queue at its readout. The fetcher's lock guards all of it but received.
type linkLag struct {
	// received counts the bytes that have arrived, and reported is its value at the last report.
	received atomic.Int64
	reported int64
	// longest is the longest wait that has ended since the last report.
	longest time.Duration
	// putOff is the time of the first grant in an unbroken series that the readout answered with NotYet, or 0.
	putOff time.Duration
	// refusing means that the newest answer, finished or not, is NotYet. delivered means that some other answer has
	// ended since the last report.
	refusing, delivered bool
}

// answered takes the answer to a grant that was sent at the given time.
func (l *linkLag) answered(now, granted time.Duration, answer wire.Answer) {
	switch {
	case answer != wire.NotYet:
		l.putOff, l.delivered = 0, true
	case l.putOff == 0:
		l.putOff = granted
	default:
		granted = l.putOff
	}
	l.longest = max(l.longest, now-granted)
}

// countedReader counts bytes as they arrive. A piece from a slow readout can take seconds, so its end would tell too late.
type countedReader struct {
	io.Reader
	count *atomic.Int64
}

func (c countedReader) Read(p []byte) (int, error) {
	n, err := c.Reader.Read(p)
	c.count.Add(int64(n))
	return n, err
}

// Laggards lists the readouts that have kept this builder waiting since the last call, with what each has sent meanwhile.
// The grants of cancelled jobs count too, because a readout must still answer those.
func (f *Fetcher) Laggards() (laggards []wire.Laggard) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := f.ran()
	for range f.sources {
		if len(laggards) == wire.MostLaggards {
			break
		}
		s := f.sources[f.laggardTurn]
		f.laggardTurn = (f.laggardTurn + 1) % len(f.sources)
		waited, received := s.lag.longest, s.lag.received.Load()
		if len(s.granted) > 0 {
			waited = max(waited, now-s.granted[0].ranAt())
		}
		// Refusals are no records. If they counted, a readout whose feeder has stopped would pass for one with a slow port.
		if s.lag.refusing && !s.lag.delivered {
			s.lag.reported = received
		}
		if waited > timing.LagAfter {
			records := float64(received-s.lag.reported) / (s.eventBytes*(1-s.saved) + indexEntryBytes)
			laggards = append(laggards, wire.Laggard{Readout: s.Index, Waited: waited, Records: records})
		}
		s.lag.longest, s.lag.reported, s.lag.delivered = 0, received, false
	}
	return laggards
}
