package queues

import (
	"container/heap"
	"time"
)

// Queue is a priority queue. Every ordering used with it is total, so the output does not depend on the order of
// insertion, which may come from a map.
type Queue[T any] struct {
	Items  []T
	Before func(a, b T) bool
}

func (q *Queue[T]) Len() int { return len(q.Items) }

func (q *Queue[T]) Less(i, j int) bool { return q.Before(q.Items[i], q.Items[j]) }

func (q *Queue[T]) Swap(i, j int) { q.Items[i], q.Items[j] = q.Items[j], q.Items[i] }

func (q *Queue[T]) Push(item any) { q.Items = append(q.Items, item.(T)) }

func (q *Queue[T]) Pop() any {
	last := len(q.Items) - 1
	item := q.Items[last]
	clear(q.Items[last:])
	q.Items = q.Items[:last]
	return item
}

func (q *Queue[T]) Add(item T) { heap.Push(q, item) }

func (q *Queue[T]) Take() T { return heap.Pop(q).(T) }

// Timers holds items until they are due. Items due together come out in no set
// order, so their user puts them into a queue.
type Timers[T any] struct{ Queue[Timer[T]] }

type Timer[T any] struct {
	due  time.Time
	Item T
}

func NewTimers[T any]() Timers[T] {
	return Timers[T]{Queue[Timer[T]]{Before: func(a, b Timer[T]) bool { return a.due.Before(b.due) }}}
}

func (t *Timers[T]) Set(due time.Time, item T) { t.Add(Timer[T]{due, item}) }

// Fire passes every item that is due to fn.
func (t *Timers[T]) Fire(now time.Time, fn func(T)) {
	for t.Len() > 0 && !t.Items[0].due.After(now) {
		fn(t.Take().Item)
	}
}
