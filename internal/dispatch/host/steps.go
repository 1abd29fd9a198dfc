package host

import (
	"slices"
	"sort"

	"valmont.example/kestrel/internal/proto/model"
)

// step is a value that holds from a position on: a menu from a block, or a mask from an ID.
type step[T comparable] struct {
	from  uint64
	value T
}

// steps is in order of position. Before the first step, the value is zero.
type steps[T comparable] []step[T]

// after is the index of the first step beyond a position.
func (s steps[T]) after(position uint64) int {
	return sort.Search(len(s), func(i int) bool { return s[i].from > position })
}

// at is the value at a position, and the first later position that may have another.
func (s steps[T]) at(position uint64) (value T, until uint64) {
	next := s.after(position)
	if until = never; next < len(s) {
		until = s[next].from
	}
	if next > 0 {
		value = s[next-1].value
	}
	return value, until
}

// splice returns steps that follow s below a position, and ordered from that position on.
func (s steps[T]) splice(position uint64, ordered steps[T]) steps[T] {
	kept := slices.DeleteFunc(slices.Clone(s), func(st step[T]) bool { return st.from >= position })
	before, _ := kept.at(position)
	if value, _ := ordered.at(position); value != before {
		kept = append(kept, step[T]{position, value})
	}
	return append(kept, ordered[ordered.after(position):]...)
}

// delays lists the ordered steps that s does not follow at once, each with the position at which s takes that step or a later one.
func (s steps[T]) delays(ordered steps[T]) (delays []model.Delay) {
	for i, st := range ordered {
		began := st.from
		for began != never {
			own, ownUntil := s.at(began)
			if slices.ContainsFunc(ordered[i:], func(o step[T]) bool { return o.from <= began && o.value == own }) {
				break
			}
			_, until := ordered.at(began)
			began = min(ownUntil, until)
		}
		if began != st.from && began != never {
			delays = append(delays, model.Delay{Due: st.from, Began: began, Change: i})
		}
	}
	return delays
}
