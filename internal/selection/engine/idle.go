package engine

import (
	"context"
	"time"

	"valmont.example/kestrel/internal/util/cputime"
	"valmont.example/kestrel/internal/util/pace"
)

// spinLooks is how many looks in a row must find an idle worker at work. A collection of garbage ends sooner.
const spinLooks = 5

// Spins takes one short look at the worker, and reports whether it keeps using a processor while it has nothing to do. One
// goroutine may call it, beside the one that gives the worker its batches.
func (w *Worker) Spins(ctx context.Context) bool {
	return w.process.watch.spins(func() time.Duration {
		before := cputime.Of(w.Pid())
		pace.Sleep(ctx, watchPeriod)
		return cputime.Of(w.Pid()) - before
	})
}

// spins calls measure for the processor time that the process uses in one watchPeriod. A look during which the process had
// work tells nothing.
func (w *watch) spins(measure func() time.Duration) bool {
	if begun, idle := w.tasks(); idle {
		spent := measure()
		if since, _ := w.tasks(); since == begun && spent >= watchPeriod/5 {
			w.spun++
		} else if since == begun {
			w.spun = 0
		}
	}
	return w.spun >= spinLooks
}

func (w *watch) tasks() (begun uint64, idle bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.begun, w.current == nil
}
