package builder

import (
	"sync"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

// LastSlice remembers the rung of a builder's last slice, for the next dispatcher. It is safe for concurrent use.
type LastSlice struct {
	mu    sync.Mutex
	rung  wire.Rung
	given time.Duration
}

func (l *LastSlice) note(now time.Duration, a *Attempt) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !a.Dead {
		l.rung, l.given = wire.Rung{Level: a.Setting.Level, Early: a.Setting.Early, FetchedLast: a.Setting.FetchedLast}, now
	}
}

// since is the rung, or the lowest one if the slice was given before a time.
func (l *LastSlice) since(at time.Duration) wire.Rung {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.given < at {
		return wire.Rung{}
	}
	return l.rung
}
