// Package logout is where a node's log goes. Its invariant is that a log which hangs, with its disk or its reader, holds up no
// other work for more than a moment.
package logout

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"valmont.example/kestrel/internal/util/pace"
)

const (
	// patience is how long a line is waited for. Waiting keeps the last lines before a crash.
	patience = 50 * time.Millisecond
	// mostBytes bounds the lines that are kept while the log hangs.
	mostBytes = 1 << 20
)

// Stderr is the process's standard error.
var Stderr io.Writer = stderr

var stderr = &writer{to: os.Stderr}

type writer struct {
	to io.Writer

	mu      sync.Mutex
	waiting []byte
	dropped int
	// drained is closed when all is written, and nil if it is. After overdue nobody waits for it.
	drained chan struct{}
	overdue time.Time

	printouts printoutBudget
}

// Write takes whole lines, and never fails.
func (w *writer) Write(lines []byte) (int, error) {
	w.mu.Lock()
	if len(w.waiting) < mostBytes {
		w.waiting = append(w.waiting, lines...)
	} else {
		w.dropped++
	}
	w.startDraining()
	w.mu.Unlock()
	w.await()
	return len(lines), nil
}

// startDraining must be called with the lock held.
func (w *writer) startDraining() {
	if w.drained == nil {
		w.drained, w.overdue = make(chan struct{}), time.Now().Add(patience)
		go w.drain()
	}
}

// await returns when the log is drained, or overdue.
func (w *writer) await() {
	w.mu.Lock()
	drained, left := w.drained, time.Until(w.overdue)
	w.mu.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-pace.After(left):
	}
}

func (w *writer) drain() {
	for lines := w.take(); len(lines) > 0; lines = w.take() {
		_, _ = w.to.Write(lines) // there is nowhere to report that
	}
}

// take returns the lines that wait. If there are none, the log is drained.
func (w *writer) take() (lines []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if lines = w.waiting; w.dropped > 0 {
		lines = fmt.Appendf(lines, `{"level":"WARN","msg":"left out lines while the log hung","lines":%d}`+"\n", w.dropped)
	}
	if w.waiting, w.dropped = nil, 0; len(lines) == 0 {
		close(w.drained)
		w.drained = nil
	}
	return lines
}
