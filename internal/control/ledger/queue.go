package ledger

import (
	"container/heap"
	"time"
)

// queue is a priority queue. Every ordering used with it is total, so the output does not depend on the order of
// insertion, which may come from a map.
type queue[T any] struct {
	items  []T
	before func(a, b T) bool
}

func (q *queue[T]) Len() int { return len(q.items) }

func (q *queue[T]) Less(i, j int) bool { return q.before(q.items[i], q.items[j]) }

func (q *queue[T]) Swap(i, j int) { q.items[i], q.items[j] = q.items[j], q.items[i] }

func (q *queue[T]) Push(item any) { q.items = append(q.items, item.(T)) }

func (q *queue[T]) Pop() any {
	last := len(q.items) - 1
	item := q.items[last]
	clear(q.items[last:])
	q.items = q.items[:last]
	return item
}

func (q *queue[T]) add(item T) { heap.Push(q, item) }

func (q *queue[T]) take() T { return heap.Pop(q).(T) }

// timers holds items until they are due. Items due together come out in no set
// order, so their user puts them into a queue.
type timers[T any] struct{ queue[timer[T]] }

type timer[T any] struct {
	due  time.Time
	item T
}

func newTimers[T any]() timers[T] {
	return timers[T]{queue[timer[T]]{before: func(a, b timer[T]) bool { return a.due.Before(b.due) }}}
}

func (t *timers[T]) set(due time.Time, item T) { t.add(timer[T]{due, item}) }

// fire passes every item that is due to fn.
func (t *timers[T]) fire(now time.Time, fn func(T)) {
	for t.Len() > 0 && !t.items[0].due.After(now) {
		fn(t.take().item)
	}
}
