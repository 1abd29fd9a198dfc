package builder

import (
	"cmp"
	"sync"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

// LastSlice remembers the rung of a builder's last slice, for the next dispatcher. It is safe for concurrent use.
type LastSlice struct {
	mu    sync.Mutex
	rung  wire.Rung
	given time.Duration
	// fetchedLastAt is when the rung's FetchedLast was given. That outlasts the whole slices with which slow readouts are probed.
	fetchedLastAt time.Duration
	// lastShare is the mean of the recent results' LastShare.
	lastShare float64
}

func (l *LastSlice) note(now time.Duration, a *Attempt) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if a.Dead {
		return
	}
	l.rung.Level, l.rung.Early, l.given = a.Setting.Level, a.Setting.Early, now
	if !a.Setting.FetchedLast.Empty() {
		l.rung.FetchedLast, l.fetchedLastAt = a.Setting.FetchedLast, now
	}
}

func (l *LastSlice) noteResult(r wire.Result) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if r.Ending == wire.Durable && r.LastShare > 0 && !l.rung.Early { // under early prescales it is far lower
		l.lastShare = (3*cmp.Or(l.lastShare, r.LastShare) + r.LastShare) / 4
	}
}

// describe puts into a report what it remembers of the slices that were given since a time.
func (l *LastSlice) describe(r *wire.Report, since time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.given >= since {
		r.Recent.Level, r.Recent.Early = l.rung.Level, l.rung.Early
	}
	if l.fetchedLastAt >= since {
		r.Recent.FetchedLast, r.RecentLastShare = l.rung.FetchedLast, l.lastShare
	}
}
