package pace

import (
	"sync"
	"time"
)

const (
	// The process counts as suspended if it misses its pulses for a whole gap. That is well below any timeout for an answer.
	pulsePeriod = 100 * time.Millisecond
	pulseGap    = time.Second
)

// pulse records when the process last ran, and when it last woke from a suspension.
var pulse struct {
	sync.Mutex
	last, woke time.Time
}

// WatchForSuspension makes SuspendedSince work, for the rest of the process's life. Users' commands
// call it, since a terminal or a batch system may stop them at any time, and their timeouts run on meanwhile.
var WatchForSuspension = sync.OnceFunc(func() {
	pulse.Lock()
	defer pulse.Unlock()
	pulse.last = time.Now()
	go func() {
		for range time.Tick(pulsePeriod) {
			SuspendedSince(time.Time{})
		}
	}()
})

// SuspendedSince reports whether the process has stood still at some time since then.
// If so, a timeout says nothing of the other party, and the step should be tried again.
func SuspendedSince(then time.Time) bool {
	pulse.Lock()
	defer pulse.Unlock()
	if pulse.last.IsZero() {
		return false
	}
	now := time.Now()
	if now.Sub(pulse.last) > pulseGap {
		pulse.woke = now
	}
	pulse.last = now
	return pulse.woke.After(then)
}

// Awake runs a step, and again whenever it fails across a suspension. The step must be safe to repeat.
func Awake[T any](step func() (T, error)) (T, error) {
	for {
		began := time.Now()
		if value, err := step(); err == nil || !SuspendedSince(began) {
			return value, err
		}
	}
}
