package dispatch

import (
	"container/heap"
	"time"
)

// Builder is the dispatcher's record of one connection to a builder.
type Builder struct {
	// Name is the farm node's.
	Name string

	sliceBytes int
	credit     int
	open       int           // attempts that have no result yet
	heard      time.Duration // its last word, or the end of its last idle time
	silent     bool          // suspected, until its next word
	gone       bool
	turn       uint64 // its last attempt, so that equals take turns
	place      int    // in the queue
}

func (b *Builder) free() int {
	if b.silent {
		return 0
	}
	return b.credit - b.open
}

// queue is a heap of builders, the one with most free credit first.
type queue []*Builder

func (q queue) Len() int { return len(q) }

func (q queue) Less(i, j int) bool {
	if a, b := q[i].free(), q[j].free(); a != b {
		return a > b
	}
	return q[i].turn < q[j].turn
}

func (q queue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].place, q[j].place = i, j
}

func (q *queue) Push(x any) {
	b := x.(*Builder)
	b.place = len(*q)
	*q = append(*q, b)
}

func (q *queue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// Join adds a builder. It gets work once it has reported credit.
func (d *Dispatcher) Join(name string, sliceBytes int) *Builder {
	b := &Builder{Name: name, sliceBytes: sliceBytes}
	heap.Push(&d.builders, b)
	return b
}

// Leave removes a builder whose connection broke, and takes its slices back.
func (d *Dispatcher) Leave(b *Builder) {
	b.gone = true
	heap.Remove(&d.builders, b.place)
	for _, a := range d.order {
		if a.builder == b && !a.ended {
			d.end(a)
		}
	}
}

// reorder moves b to its place after a change of its credit or load.
func (d *Dispatcher) reorder(b *Builder) {
	if !b.gone {
		heap.Fix(&d.builders, b.place)
	}
}
