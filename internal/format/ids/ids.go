// Package ids holds the numbers of fills and runs, and ranges and sets of event IDs.
// A fill has over a trillion IDs, so nothing that outlives a slice may keep them one by one.
package ids

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
)

// Range is the IDs from First up to, but not including, End.
type Range struct {
	First uint64 `json:"first"`
	End   uint64 `json:"end"`
}

// One is the range that holds id alone.
func One(id uint64) Range { return Range{id, id + 1} }

// Empty reports whether r holds no ID.
func (r Range) Empty() bool { return r.End <= r.First }

// Len is the number of IDs in r.
func (r Range) Len() uint64 { return max(r.End, r.First) - r.First }

// Has reports whether id is in r.
func (r Range) Has(id uint64) bool { return r.First <= id && id < r.End }

// Clip is the part of r that lies in o. It may be empty.
func (r Range) Clip(o Range) Range { return Range{max(r.First, o.First), min(r.End, o.End)} }

func (r Range) String() string { return fmt.Sprintf("[%d,%d)", r.First, r.End) }

// Set is a list of ranges that are sorted, not empty and not touching.
// Add and Remove work in place, so Clone a set before sharing it.
type Set []Range

// Of is the union of the ranges, given in any order.
func Of(ranges ...Range) Set {
	var s Set
	for _, r := range ranges {
		s.Add(r)
	}
	return s
}

// Clone is a copy that shares no memory with s.
func (s Set) Clone() Set { return slices.Clone(s) }

// overlapping is the part of the list whose ranges share an ID with r.
func (s Set) overlapping(r Range) (from, to int) {
	from = sort.Search(len(s), func(i int) bool { return s[i].End > r.First })
	if r.Empty() {
		return from, from
	}
	return from, from + sort.Search(len(s)-from, func(i int) bool { return s[from+i].First >= r.End })
}

// Add puts r into the set.
func (s *Set) Add(r Range) {
	if r.Empty() {
		return
	} else if n := len(*s); n == 0 || (*s)[n-1].End < r.First { // most sets are built in order
		*s = append(*s, r)
		return
	}
	from, to := s.overlapping(r)
	if from > 0 && (*s)[from-1].End == r.First {
		from--
	}
	if to < len(*s) && (*s)[to].First == r.End {
		to++
	}
	if from < to {
		r = Range{min(r.First, (*s)[from].First), max(r.End, (*s)[to-1].End)}
	}
	*s = slices.Replace(*s, from, to, r)
}

// AddSet puts all of o into the set.
func (s *Set) AddSet(o Set) {
	const many = 64
	if len(o) > many { // to insert each range would move the ranges after it each time
		from := sort.Search(len(*s), func(i int) bool { return (*s)[i].First > o[0].First })
		if later := (*s)[from:]; len(later) > many {
			o = slices.SortedFunc(slices.Values(slices.Concat(later, o)), func(a, b Range) int { return cmp.Compare(a.First, b.First) })
			*s = (*s)[:from]
		}
	}
	for _, r := range o {
		s.Add(r)
	}
}

// Remove takes r out of the set.
func (s *Set) Remove(r Range) {
	from, to := s.overlapping(r)
	if from == to {
		return
	}
	rest := make([]Range, 0, 2)
	for _, edge := range [2]Range{{(*s)[from].First, r.First}, {r.End, (*s)[to-1].End}} {
		if !edge.Empty() {
			rest = append(rest, edge)
		}
	}
	*s = slices.Replace(*s, from, to, rest...)
}

// Has reports whether id is in the set.
func (s Set) Has(id uint64) bool { return s.Overlaps(One(id)) }

// Overlaps reports whether any ID of r is in the set.
func (s Set) Overlaps(r Range) bool {
	from, to := s.overlapping(r)
	return from < to
}

// Covers reports whether every ID of r is in the set.
func (s Set) Covers(r Range) bool {
	from, to := s.overlapping(r)
	return r.Empty() || to == from+1 && s[from].First <= r.First && r.End <= s[from].End
}

// Within is a new set of the IDs of s that lie in r.
func (s Set) Within(r Range) Set {
	from, to := s.overlapping(r)
	var out Set
	for _, have := range s[from:to] {
		out = append(out, have.Clip(r))
	}
	return out
}

// Missing is a new set of the IDs of r that s lacks.
func (s Set) Missing(r Range) Set {
	from, to := s.overlapping(r)
	var out Set
	for _, have := range s[from:to] {
		out.Add(Range{r.First, have.First})
		r.First = have.End
	}
	out.Add(r)
	return out
}

// Minus is a new set of the IDs of s that o lacks.
func (s Set) Minus(o Set) Set {
	var out Set
	for _, r := range s {
		out = append(out, o.Missing(r)...)
	}
	return out
}

// Intersect is a new set of the IDs in both s and o.
func (s Set) Intersect(o Set) Set {
	if len(o) < len(s) {
		s, o = o, s
	}
	var out Set
	for _, r := range s {
		if len(o) > 1 && o[1].End <= r.First { // a search pays only if the sets are not in step
			from, _ := o.overlapping(r)
			o = o[from:]
		} else if len(o) > 0 && o[0].End <= r.First {
			o = o[1:]
		}
		for i := 0; i < len(o) && o[i].First < r.End; i++ {
			out = append(out, o[i].Clip(r))
		}
	}
	return out
}

// Len is the number of IDs in the set.
func (s Set) Len() uint64 {
	var n uint64
	for _, r := range s {
		n += r.Len()
	}
	return n
}

// Span is the smallest range that covers the set.
func (s Set) Span() Range {
	if len(s) == 0 {
		return Range{}
	}
	return Range{s[0].First, s[len(s)-1].End}
}
