package judge

import (
	"sync"
	"time"

	"valmont.example/kestrel/internal/selection/release"
)

const (
	// setAsideLimit replaces a release's limit for one event where other events are waiting. The event becomes Suspect, and
	// gets its full time later, alone. Its worker is ended then only if a new one starts sooner than this.
	setAsideLimit = 100 * time.Millisecond
	// A hang makes stage two set that algorithm's slow events aside for this long.
	hangMemory = time.Minute
	// batchMargin is how many times the usual time a call may take for each further event of a batch.
	batchMargin = 4
)

// limits remembers what decides how long an algorithm may take before its event is set aside.
type limits struct {
	mu      sync.Mutex
	longest time.Duration // of the stages that have ended
	// longestFirst is the longest that a probe has taken in its new worker. Without it, an algorithm whose first call is slow
	// would lose one new worker after another.
	longestFirst time.Duration
	hungAt       map[string]time.Time // by algorithm
}

func (l *limits) noteStage(took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.longest = max(l.longest, took)
}

func (l *limits) noteProbe(took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.longestFirst = max(l.longestFirst, took)
}

func (l *limits) noteHang(algorithm string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hungAt == nil {
		l.hungAt = map[string]time.Time{}
	}
	l.hungAt[algorithm] = time.Now()
}

// setAsideAt returns the limit for one call of an algorithm, or 0 if only its release's limit holds. The limit is short in
// stage one, where the beam is waiting, and in stage two if the algorithm has just hung. It is short for a call with
// several events too, since those are then only tried again one by one. Even so it allows twice the longest stage so far.
func (l *lane) setAsideAt(algorithm string, events int, first bool) time.Duration {
	l.limits.mu.Lock()
	defer l.limits.mu.Unlock()
	j := l.job
	if j.alone || j.Full && events == 1 && !j.abandoned.Load() && time.Since(l.limits.hungAt[algorithm]) >= hangMemory {
		return 0
	}
	longest := l.limits.longest
	if first {
		longest = max(longest, l.limits.longestFirst)
	}
	return max(setAsideLimit, 2*longest) + batchMargin*time.Duration(int64(events-1)*l.eventCPU.Load())
}

// formulaLimit is the time for one event's formulas after which the event is set aside, or 0 for no limit.
func formulaLimit(b *Batch) time.Duration {
	switch {
	case b.alone || len(b.examine) > 0:
		return 0
	case b.Full:
		return release.DefaultLimits.Event
	}
	return setAsideLimit
}
