package logout

import (
	"bytes"
	"fmt"
	"io"
	"time"

	"golang.org/x/time/rate"
)

// All of a process's printouts together may put printoutBurst bytes in the log at once, which is enough for many stack
// traces, and after that printoutRate bytes a second. So they can neither fill a disk nor crowd out the node's own lines.
const (
	printoutBurst = mostBytes / 2
	printoutRate  = 16 << 10
	// longestLine is the length at which a printout's unfinished line is broken.
	longestLine = 16 << 10
)

// Printout passes on to the log what another process prints, in whole lines. It never waits for the log, so it never
// holds that process up. Lines that come too fast, or while the log hangs, are left out, and the log says how many.
type Printout struct {
	log     *writer
	partial []byte // the start of a line
}

var _ io.WriteCloser = (*Printout)(nil)

// NewPrintout returns a Printout to Stderr, for one process's output.
func NewPrintout() *Printout { return &Printout{log: stderr} }

// Write never fails.
func (p *Printout) Write(text []byte) (int, error) {
	p.partial = append(p.partial, text...)
	whole := bytes.LastIndexByte(p.partial, '\n') + 1
	if len(p.partial)-whole >= longestLine {
		p.partial = append(p.partial, '\n')
		whole = len(p.partial)
	}
	if whole > 0 {
		p.log.offer(p.partial[:whole])
		p.partial = append(p.partial[:0], p.partial[whole:]...)
	}
	return len(text), nil
}

// Close passes on an unfinished last line, and gives the log a moment to write what it holds.
func (p *Printout) Close() error {
	if len(p.partial) > 0 {
		_, _ = p.Write([]byte("\n"))
	}
	p.log.await()
	return nil
}

// printoutBudget limits the printouts to one log. The writer's lock guards it.
type printoutBudget struct {
	bytes   *rate.Limiter
	dropped int // lines, since the log was last told
}

// offer queues as many of a printout's lines as the budget allows.
func (w *writer) offer(lines []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	budget, now := &w.printouts, time.Now()
	if budget.bytes == nil {
		budget.bytes = rate.NewLimiter(printoutRate, printoutBurst)
	}
	room := min(int(budget.bytes.TokensAt(now)), printoutBurst-len(w.waiting))
	if budget.dropped > 0 && room < printoutRate { // wait for room for a stretch that can be read
		room = 0
	}
	fit := bytes.LastIndexByte(lines[:max(min(room, len(lines)), 0)], '\n') + 1
	if fit > 0 {
		if budget.dropped > 0 {
			w.waiting = fmt.Appendf(w.waiting, `{"level":"WARN","msg":"left out lines that algorithms printed","lines":%d}`+"\n", budget.dropped)
		}
		budget.bytes.AllowN(now, fit)
		budget.dropped, w.waiting = 0, append(w.waiting, lines[:fit]...)
		w.startDraining()
	}
	budget.dropped += bytes.Count(lines[fit:], []byte("\n"))
}
