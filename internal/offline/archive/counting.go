package archive

import (
	"cmp"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
)

// keepCounting replaces the sheets of each of a block's sources with the verdicts that count.
//
// A task copies the events that it leaves undecided into its result, and its input is then deleted. So such a verdict
// counts until a later result has another verdict on the event.
func keepCounting(b model.Block, bySource [][]parcel.Sheet) {
	from, waiting := sources(b), map[int][]parcel.Sheet{}
	for i, source := range from {
		if source.Segment.Kind == segment.Result && slices.ContainsFunc(bySource[i], func(s parcel.Sheet) bool { return len(s.Undecided()) > 0 }) {
			waiting[i] = parcel.Winners(slices.Clone(bySource[i]), source.Lost)
		}
		bySource[i] = source.Counting(bySource[i])
	}
	if len(waiting) == 0 {
		return
	}
	replaced := b.Gone.Clone()
	for _, s := range slices.Concat(bySource...) {
		if s.Fill == b.Fill {
			replaced.AddSet(s.IDs())
		}
	}
	newestFirst := func(i, j int) int { return cmp.Compare(from[j].Segment.Name, from[i].Segment.Name) }
	for _, i := range slices.SortedFunc(maps.Keys(waiting), newestFirst) {
		for _, s := range waiting[i] {
			if left := s.Undecided().Minus(replaced); s.Fill == b.Fill && len(left) > 0 {
				bySource[i] = append(bySource[i], s.Restrict(left))
				replaced.AddSet(left)
			}
		}
	}
}
