package dispatch

import (
	"cmp"
	"container/heap"
	"time"
)

// restPerExcess sets a slow builder back in line: by 5 s for each 100 ms that its pace is over
// one and a half times the typical. It still gets work when the others are busy, and
// often enough to show that it has recovered. The others take turns, since a machine that is never idle slows down.
const restPerExcess = 50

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
	benched    int           // attempts that it dropped unasked, within the last Patience
	given      time.Duration // its last attempt
	pace       time.Duration // what its recent attempts took; 0 before the first
	rest       time.Duration // how far it is set back
	place      int           // in the queue
}

func (b *Builder) free() int {
	if b.silent || b.benched > 0 {
		return 0
	}
	return b.credit - b.open
}

// learn takes an attempt's time. It counts for half, since a machine's speed changes at once.
func (b *Builder) learn(took, typical time.Duration) {
	b.pace = (cmp.Or(b.pace, took) + took) / 2
	b.rest = restPerExcess * max(0, b.pace-typical*3/2)
}

func (b *Builder) rested() time.Duration { return b.given + b.rest }

// queue is a heap of builders: by most free credit, and then by who is rested first.
type queue []*Builder

func (q queue) Len() int { return len(q) }

func (q queue) Less(i, j int) bool {
	if a, b := q[i].free(), q[j].free(); a != b {
		return a > b
	}
	return q[i].rested() < q[j].rested()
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

// quickest is the builder with the best pace among those with most free credit.
func (q queue) quickest() *Builder {
	best := q[0]
	for _, b := range q {
		if b.free() == best.free() && b.pace > 0 && (best.pace == 0 || b.pace < best.pace) {
			best = b
		}
	}
	return best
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

// benching keeps a builder that dropped a slice from work for a while. One that
// fails at once always has credit, and would be given the same slice for ever.
type benching struct {
	builder *Builder
	until   time.Duration
}

func (d *Dispatcher) bench(now time.Duration, b *Builder) {
	b.benched++
	d.benched = append(d.benched, benching{b, now + d.timing.Patience})
}

func (d *Dispatcher) unbench(now time.Duration) {
	for ; len(d.benched) > 0 && d.benched[0].until <= now; d.benched = d.benched[1:] {
		b := d.benched[0].builder
		b.benched--
		d.reorder(b)
	}
}

// reorder moves b to its place after a change of its credit or load.
func (d *Dispatcher) reorder(b *Builder) {
	if !b.gone {
		heap.Fix(&d.builders, b.place)
	}
}
