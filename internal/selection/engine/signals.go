package engine

// Where the node must approve a program's signals, another signal can make one fail (see [sandbox.Referrals]). Nothing that the
// program has computed since then counts. From then on it is not forked, so that its signals to itself need no approval.

import (
	"errors"
	"log/slog"

	"valmont.example/kestrel/internal/selection/sandbox"
)

var errInterrupted = errors.New("a signal has interrupted the release's sending of another; build it with the present kestrel.h, and use Linux 6.12 or later")

// signals chooses how the signals of the engine's next process are confined.
func (e *Engine) signals() (s sandbox.Signals, err error) {
	if e.copy == nil {
		return s, nil
	}
	s.Unforked = e.inGo || e.interrupted.Load()
	if s.Scoped = sandbox.CanScope() && (s.Unforked || !e.referSignals.Load()); !s.Scoped {
		s.Referrals, err = sandbox.NewReferrals()
	}
	return s, err
}

// wasInterrupted reports whether a process's work must be thrown away.
func (e *Engine) wasInterrupted(p *process) bool {
	if !p.signals.Referrals.Interrupted() {
		return false
	}
	if !e.interrupted.Swap(true) {
		slog.Warn("a release's workers are replaced, and will each be set up separately", "release", e.release.Label(), "cause", errInterrupted)
	}
	return true
}
