package fetch

// A slice's grants go out over most of its fetching time, so their order decides two waits (journal/the-order-of-grants.md).
// A readout frees its memory when a grant of a newer slice brings the release, and a slice ends when its last piece has come.

import (
	"cmp"
	"math/bits"
	"slices"
	"time"
)

// slowAbove is the multiple of the mean wait from which a readout counts as slow.
const slowAbove = 2

// Order decides in which order one builder asks the readouts. It has no I/O and no clock.
type Order struct {
	usual []time.Duration // how long each readout has lately taken to answer a grant
	sum   time.Duration   // of usual
}

// NewOrder returns the order for a number of readouts.
func NewOrder(readouts int) Order { return Order{usual: make([]time.Duration, readouts)} }

// Note takes the time from a grant to the end of its piece. A builder asks a readout only a few times a second, and
// machines slow down abruptly, so the newest time counts for half.
func (o *Order) Note(readout int, took time.Duration) {
	change := (took - o.usual[readout]) / 2
	o.usual[readout] += change
	o.sum += change
}

// Queue is the requests of one step that wait to be granted.
type Queue[T any] struct {
	slow, others  []T
	othersGranted time.Duration // when the last of the others was
}

// Arrange orders the requests of the attempt with a given number. They must come in the same order for every attempt.
//
// The slowest readouts come first, so that the wait for them passes while the others send. For those others, consecutive
// attempts begin a golden section apart. Any few attempts then begin evenly spread over the readouts, whichever builders have them.
func Arrange[T any](o *Order, attempt uint64, requests []T, readoutOf func(T) int) Queue[T] {
	const goldenSection = 0x9e3779b97f4a7c15 // of 2^64
	first, _ := bits.Mul64(attempt*goldenSection, uint64(len(requests)))
	q, slow := Queue[T]{others: make([]T, 0, len(requests))}, slowAbove*o.sum/time.Duration(len(o.usual))
	for i := range requests {
		if r := requests[(int(first)+i)%len(requests)]; o.usual[readoutOf(r)] > slow {
			q.slow = append(q.slow, r)
		} else {
			q.others = append(q.others, r)
		}
	}
	slices.SortStableFunc(q.slow, func(a, b T) int { return cmp.Compare(o.usual[readoutOf(b)], o.usual[readoutOf(a)]) })
	return q
}

// Len counts the requests.
func (q *Queue[T]) Len() int { return len(q.slow) + len(q.others) }

// Next returns the request that is to be granted next, and whether its readout is slow. Slow readouts already hold
// slowShare of the window. They get more than half of it only at the end, or the port would stand idle.
func (q *Queue[T]) Next(slowShare float64) (request T, slow bool) {
	if len(q.others) == 0 || len(q.slow) > 0 && slowShare < 0.5 {
		return q.slow[0], true
	}
	return q.others[0], false
}

// Granted removes the request that Next returned.
func (q *Queue[T]) Granted(now time.Duration, slow bool) {
	if slow {
		q.slow = q.slow[1:]
	} else {
		q.others, q.othersGranted = q.others[1:], now
	}
}

// Waited is the part of a wait for a readout, ending now, that held up the step. A slow readout holds up nothing while
// the others are still being asked. If that time counted, the dispatcher would take the builder for quicker than it is.
func (q *Queue[T]) Waited(now, waited time.Duration, slow bool) time.Duration {
	if slow {
		return min(waited, now-q.othersGranted)
	}
	return waited
}
