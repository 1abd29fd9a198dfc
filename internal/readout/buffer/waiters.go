package buffer

import (
	"cmp"
	"math"
	"slices"

	"valmont.example/kestrel/internal/util/pace"
)

// Waiter waits for events to be marked. A board that is late can have a grant of every builder waiting, and a mark wakes
// only those whose events it brings. The zero value is ready, and serves one wait at a time.
type Waiter struct {
	end  uint64
	wake pace.WakeUp
}

// Expect returns a channel that receives once the events below end have been marked, the run has ended or the buffer is
// closed. The caller must call StopExpecting when it waits no longer.
func (buf *Buffer) Expect(w *Waiter, end uint64) <-chan struct{} {
	if w.end = end; w.wake == nil {
		w.wake = pace.NewWakeUp()
	}
	buf.mu.Lock()
	defer buf.mu.Unlock()
	buf.waiters = slices.Insert(buf.waiters, buf.firstWaiter(end), w)
	buf.wakeWaiters()
	return w.wake
}

// StopExpecting ends a wait, and returns the newest mark.
func (buf *Buffer) StopExpecting(w *Waiter) Head {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	for at := buf.firstWaiter(w.end); at < len(buf.waiters) && buf.waiters[at].end == w.end; at++ {
		if buf.waiters[at] == w {
			buf.waiters = slices.Delete(buf.waiters, at, at+1)
			break
		}
	}
	select {
	case <-w.wake: // it must not end the next wait
	default:
	}
	return buf.index.Head
}

// firstWaiter is the place of the first waiter for end or a later ID. The caller holds buf.mu.
func (buf *Buffer) firstWaiter(end uint64) int {
	at, _ := slices.BinarySearchFunc(buf.waiters, end, func(w *Waiter, end uint64) int { return cmp.Compare(w.end, end) })
	return at
}

// wakeWaiters wakes those that have nothing left to wait for, the earliest events first. The caller holds buf.mu.
func (buf *Buffer) wakeWaiters() {
	reached := buf.index.Head.NextID
	if buf.closed || buf.index.Head.Ended {
		reached = math.MaxUint64
	}
	woken := 0
	for ; woken < len(buf.waiters) && buf.waiters[woken].end <= reached; woken++ {
		buf.waiters[woken].wake.Ask()
	}
	if woken > 0 {
		buf.waiters = slices.Delete(buf.waiters, 0, woken)
	}
}
