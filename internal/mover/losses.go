package mover

import (
	"cmp"
	"slices"
	"sync"

	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// losses is the losses that a mover has confirmed, and that control has yet to record. They outlive the turn that found
// them. It is safe for concurrent use.
type losses struct {
	mu         sync.Mutex
	waiting    []waitingLoss
	suspicions int // failed looks that have yet to be confirmed or cleared
}

// suspect pauses freeing until resolved is called. Add the loss first, if there is one.
func (l *losses) suspect() (resolved func()) {
	count := func(n int) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.suspicions += n
	}
	count(1)
	return func() { count(-1) }
}

// pauseFreeing reports whether there may be a loss of which control does not know.
func (l *losses) pauseFreeing() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.suspicions > 0 || len(l.waiting) > 0
}

type waitingLoss struct {
	*verify.LossError
	recorded chan struct{}
}

// add has a loss reported. The channel is closed once control has recorded it.
func (l *losses) add(loss *verify.LossError) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	recorded := make(chan struct{})
	l.waiting = append(l.waiting, waitingLoss{loss, recorded})
	return recorded
}

func (l *losses) unrecorded() []waitingLoss {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.waiting)
}

// describe adds the losses to a report.
func (l *losses) describe(report *nodeapi.MoverReport) {
	report.Losses = map[string]string{}
	for _, loss := range l.unrecorded() {
		report.Losses[loss.To] = cmp.Or(report.Losses[loss.To], loss.Error())
		report.Lost = append(report.Lost, nodeapi.LostBlocks{Run: loss.Run, URL: loss.To, Blocks: loss.Blocks})
	}
}

// delivered forgets the losses of a report that control has taken.
func (l *losses) delivered(report nodeapi.MoverReport) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, loss := range l.waiting[:len(report.Lost)] {
		close(loss.recorded)
	}
	l.waiting = l.waiting[len(report.Lost):]
}
