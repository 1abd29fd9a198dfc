package engine

// Ending a worker frees its round's other events at once, but costs a new worker, which can take minutes. So a round may
// instead go on without its worker, which finishes its call or its set-up in its own time and can then be used again.

import "time"

// ReplacementTime is how long a worker that took this one's place would take to start.
func (w *Worker) ReplacementTime() time.Duration { return w.replacementTime }

// Forked reports whether the worker is a copy of a process that was already set up.
func (w *Worker) Forked() bool { return w.process.output == nil }

// IsCopy reports whether the worker came from [Engine.StartCopy].
func (w *Worker) IsCopy() bool { return w.engine.inGo && w.Forked() }

// Age is how long ago the worker's process began.
func (w *Worker) Age() time.Duration { return time.Since(w.process.began) }

// Failures counts the tables that the worker has answered as Failed.
func (w *Worker) Failures() int { return w.failures }

// leave makes Run return. The watchdog calls it, with the watch's lock.
func (w *Worker) leave(call []request) {
	w.Stop()
	w.left = &DeathError{Death: LeftBehind}
	// A worker looks at Stop after each set-up, so one that is still in a set-up will read no more events.
	w.left.Reading = w.exchange.SettingUp.Load() == 0
	w.left.blame(call)
	w.process.watch.working = nil
	_ = w.replies.SetReadDeadline(time.Now()) // it fails only if the pipe is closed
}

// endRound follows the wait for a reply. It returns nil unless the round has left the worker behind.
func (w *Worker) endRound(replied bool) *DeathError {
	watch := &w.process.watch
	watch.mu.Lock()
	defer watch.mu.Unlock()
	if w.replied = replied; replied || w.left == nil {
		watch.current = nil
	}
	return w.left
}

// CatchUp waits for a worker that was LeftBehind, and reports whether it lives and can begin another batch.
func (w *Worker) CatchUp() (alive bool) {
	err := w.replies.SetReadDeadline(time.Time{})
	if err == nil && !w.replied && !w.process.hasExited() { // a later exit sets the deadline again
		_, err = w.reply.Read(w.signal[:])
	}
	if w.process.watch.end(); err != nil || w.process.hasExited() || !w.answersAreSound() {
		w.process.death()
		return false
	}
	w.left = nil
	return true
}
