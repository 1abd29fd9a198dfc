package store

// The background scrub reads every segment back once in each scrub_period. The segments are divided by their names into
// *sectors*, which the scrub takes in turn. It lists a sector when it gets there, and reads it at the speed that the
// sector's share of the period calls for. The store notes on its disk which sector is next, so a restart repeats little
// and skips nothing.

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"valmont.example/kestrel/internal/format/segment"
)

const (
	scrubSectors = 256
	// leastScrubRate is the bytes a second at which a store with little data is read. Its rounds then end early.
	leastScrubRate = 8 << 20
	// scrubRest is the pause before each round, unless that is more than a tenth of the period.
	scrubRest = 30 * time.Second
	// scrubReading is the share of the period for which the reading is planned. The rest is slack for busy times.
	scrubReading = 0.8
	// bookmarkGap is the least time between two notes on the disk of where the scrub is.
	bookmarkGap = time.Minute
)

// sectorOf spreads names evenly over the sectors, whether they are random or consecutive.
func sectorOf(id segment.ID) uint8 { return uint8(id.Name * 0x9e3779b97f4a7c15 >> 56) }

// scrubRounds is the state of the background scrub.
type scrubRounds struct {
	*Store
	sector                 uint8 // the next
	listed                 []segment.ID
	listedAt, bookmarkedAt time.Time
}

// scrubInBackground goes round the sectors until ctx ends.
func (s *Store) scrubInBackground(ctx context.Context) {
	r := scrubRounds{Store: s}
	for first := true; s.Clock.Wait(ctx, min(scrubRest, s.ScrubPeriod/10), nil); first = false {
		if first {
			r.sector = s.files.ScrubBookmark()
		}
		r.listedAt, r.bookmarkedAt = time.Time{}, s.Clock.Now()
		for range scrubSectors {
			began := s.Clock.Now()
			if r.readSector(ctx); ctx.Err() != nil {
				return
			}
			s.scrubLog.visited(r.sector, began)
			r.advance()
		}
		s.Metrics.Counter("scrub_rounds").Add(1)
	}
}

func (r *scrubRounds) readSector(ctx context.Context) {
	now, allowed := r.Clock.Now(), r.ScrubPeriod.Seconds()*scrubReading/scrubSectors
	if now.Sub(r.listedAt).Seconds() > allowed {
		r.listed, r.listedAt = r.files.List(), now
	}
	due := slices.DeleteFunc(slices.Clone(r.listed), func(id segment.ID) bool { return sectorOf(id) != r.sector })
	// The speed follows the mean sector, so that a sector with one large file asks no more of the disk than the others.
	var held float64
	for _, id := range r.listed {
		held += float64(id.Bytes)
	}
	r.throttle.scrub.SetLimitAt(now, rate.Limit(max(held/scrubSectors/allowed, leastScrubRate)))
	for _, id := range due {
		if err := r.verify(ctx, id, background); err != nil && ctx.Err() == nil {
			r.Log.Warn("cannot verify a segment", "segment", id, "error", err)
		}
	}
}

func (r *scrubRounds) advance() {
	r.sector++
	if now := r.Clock.Now(); now.Sub(r.bookmarkedAt) >= min(bookmarkGap, r.ScrubPeriod/10) {
		r.bookmarkedAt = now
		if err := r.files.SetScrubBookmark(r.sector); err != nil {
			r.Log.Warn("cannot note where the scrub is, so a restart would repeat some of it", "error", err)
		}
	}
}

// scrubLog holds the time at which the background scrub last began each sector.
type scrubLog struct {
	mu    sync.Mutex
	began [scrubSectors]time.Time
}

func newScrubLog(now time.Time) *scrubLog {
	l := &scrubLog{}
	for sector := range l.began {
		l.began[sector] = now
	}
	return l
}

func (l *scrubLog) visited(sector uint8, at time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.began[sector] = at
}

// overdue is how far the sector that has waited longest is beyond the period. Time before the store's start is not known.
func (l *scrubLog) overdue(now time.Time, period time.Duration) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(now.Sub(slices.MinFunc(l.began[:], time.Time.Compare))-period, 0)
}
