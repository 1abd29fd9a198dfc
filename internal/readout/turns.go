package readout

import (
	"cmp"
	"runtime"
	"slices"
	"sync"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/util/pace"
)

// deadline says how soon a piece is needed. Memory runs out in the order of the events, and spilled events can wait.
type deadline struct {
	spilled bool
	fill    ids.Fill
	first   uint64
}

func (d deadline) compare(other deadline) int {
	switch {
	case d.spilled == other.spilled:
		return cmp.Or(cmp.Compare(d.fill, other.fill), cmp.Compare(d.first, other.first))
	case d.spilled:
		return 1
	}
	return -1
}

// turns lets the senders of a readout that is behind send in the order of their deadlines. A turn is taken once a piece's
// records are at hand, and sending never blocks, so no turn waits for a feeder, the disk or a builder.
type turns struct {
	mu      sync.Mutex
	free    int     // how many more may send at once
	waiting []*turn // the earliest deadline is last
	yield   func()  // lets the other goroutines that can run go first
}

// turn is one sender's place in the queue.
type turn struct {
	deadline
	begun pace.WakeUp
}

// newTurns allows as many senders at once as can run.
func newTurns() *turns { return &turns{free: runtime.GOMAXPROCS(0), yield: runtime.Gosched} }

// take waits for the sender's turn, which the caller must then end.
func (q *turns) take(t *turn, d deadline) {
	if t.deadline = d; t.begun == nil {
		t.begun = pace.NewWakeUp()
	}
	q.mu.Lock()
	at, _ := slices.BinarySearchFunc(q.waiting, d, func(other *turn, d deadline) int { return d.compare(other.deadline) })
	q.waiting = slices.Insert(q.waiting, at, t)
	q.mu.Unlock()
	q.yield() // the other senders whose grants have arrived join the queue first
	q.admit(0)
	<-t.begun
}

func (q *turns) end() { q.admit(1) }

// admit begins as many turns as are allowed, given that so many have just ended.
func (q *turns) admit(ended int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.free += ended; q.free > 0 && len(q.waiting) > 0; q.free-- {
		last := len(q.waiting) - 1
		q.waiting[last].begun.Ask()
		q.waiting = slices.Delete(q.waiting, last, last+1)
	}
}
