// Package agenda is the queue of a simulation's coming events.
package agenda

import "time"

// Agenda keeps items in the order of their times. Items with the same time keep the order in which they were added, so a
// simulation is repeatable. It is a binary heap, written out because container/heap would allocate for every item.
type Agenda[T any] struct {
	entries []entry[T]
	serial  uint64
}

type entry[T any] struct {
	at     time.Duration
	serial uint64
	item   T
}

func (e *entry[T]) before(o *entry[T]) bool {
	return e.at < o.at || e.at == o.at && e.serial < o.serial
}

// Len is the number of items.
func (a *Agenda[T]) Len() int { return len(a.entries) }

// Next is the time of the first item. There must be one.
func (a *Agenda[T]) Next() time.Duration { return a.entries[0].at }

// Add puts an item on the agenda.
func (a *Agenda[T]) Add(at time.Duration, item T) {
	a.serial++
	e, i := entry[T]{at, a.serial, item}, len(a.entries)
	for a.entries = append(a.entries, e); i > 0 && e.before(&a.entries[(i-1)/2]); i = (i - 1) / 2 {
		a.entries[i] = a.entries[(i-1)/2]
	}
	a.entries[i] = e
}

// Take removes the first item, and returns it with its time. There must be one.
func (a *Agenda[T]) Take() (time.Duration, T) {
	n := len(a.entries) - 1
	first, last, i := a.entries[0], a.entries[n], 0
	for child := 1; child < n; i, child = child, 2*child+1 {
		if child+1 < n && a.entries[child+1].before(&a.entries[child]) {
			child++
		}
		if last.before(&a.entries[child]) {
			break
		}
		a.entries[i] = a.entries[child]
	}
	a.entries[i] = last
	a.entries = a.entries[:n]
	return first.at, first.item
}
