package parcel

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"valmont.example/kestrel/internal/format/ids"
)

// Verdict gives one outcome to a range of consecutive events.
type Verdict struct {
	ids.Range
	Outcome
	Boards []uint16 // those with no intact fragment, if the event is not whole; never modified in place
	Held   bool     // the events' bytes are in the parcel
	Late   bool     // the events were parked unjudged
}

// Sheet is verdicts on some events of one block, all under one setting.
type Sheet struct {
	Fill  ids.Fill
	Block uint64
	Setting
	// Provisional marks a sheet on which some event lacks a board, or a readout. A whole result for its ID may exist
	// elsewhere.
	Provisional bool
	// Covered marks a builder's sheet whose mask was extended backwards in time, to cover boards that the readouts
	// could not supply. It serves only to rank attempts, so Merge drops it.
	Covered bool
	// Programs names, in order, the programs that judged its events. It is empty in sheets of version 1.
	Programs []string
	// Builder names the farm node that ran stage one. It is kept only while some event on the sheet is undecided. All
	// the sheets of a buffer segment have the same builder.
	Builder  string
	Verdicts []Verdict // sorted, disjoint and not empty
}

// Continues reports whether v starts where before ends and says the same.
func (v *Verdict) Continues(before *Verdict) bool {
	return before.End == v.First && before.saysTheSame(v)
}

func (v *Verdict) saysTheSame(o *Verdict) bool {
	return v.Outcome == o.Outcome && v.Held == o.Held && v.Late == o.Late && slices.Equal(v.Boards, o.Boards)
}

// firstEndingAfter returns the index of the first verdict that holds id or a later ID.
func (s *Sheet) firstEndingAfter(id uint64) int {
	return sort.Search(len(s.Verdicts), func(i int) bool { return s.Verdicts[i].End > id })
}

// Add puts v on the sheet, joined to its neighbours if they say the same.
// Adding in ID order takes constant time. An ID must not be added twice.
func (s *Sheet) Add(v Verdict) {
	n := len(s.Verdicts)
	switch {
	case v.Empty():
	case n > 0 && v.First < s.Verdicts[n-1].End:
		s.insert(v)
	case n > 0 && v.Continues(&s.Verdicts[n-1]):
		s.Verdicts[n-1].End = v.End
	default:
		s.Verdicts = append(s.Verdicts, v)
	}
}

// insert adds a verdict that belongs before the last one.
func (s *Sheet) insert(v Verdict) {
	from := s.firstEndingAfter(v.First)
	to := from
	if next := &s.Verdicts[to]; next.First < v.End {
		panic(fmt.Sprintf("parcel: verdicts on %v and %v overlap", v.Range, next.Range))
	} else if next.Continues(&v) {
		v.End, to = next.End, to+1
	}
	if from > 0 && v.Continues(&s.Verdicts[from-1]) {
		from--
		v.First = s.Verdicts[from].First
	}
	s.Verdicts = slices.Replace(s.Verdicts, from, to, v)
}

// JudgedBy adds to Programs, without changing the list that a copy of the sheet may share.
func (s *Sheet) JudgedBy(program string) {
	if at, found := slices.BinarySearch(s.Programs, program); !found {
		s.Programs = slices.Insert(slices.Clip(s.Programs), at, program)
	}
}

// Undecided is the set of IDs whose verdict is not final.
func (s *Sheet) Undecided() ids.Set {
	return s.Select(func(v *Verdict) bool { return !v.Reason.Final() })
}

// Final is the sheet without its Undecided.
func (s *Sheet) Final() Sheet {
	if undecided := s.Undecided(); len(undecided) > 0 {
		return s.Restrict(s.IDs().Minus(undecided))
	}
	return *s
}

// IDs is the set of IDs that the sheet has a verdict on.
func (s *Sheet) IDs() ids.Set { return s.Select(func(*Verdict) bool { return true }) }

// Held is the set of IDs whose bytes go with the sheet.
func (s *Sheet) Held() ids.Set { return s.Select(func(v *Verdict) bool { return v.Held }) }

// Select is the set of IDs whose verdict satisfies want.
func (s *Sheet) Select(want func(*Verdict) bool) ids.Set {
	var set ids.Set
	for i := range s.Verdicts {
		switch v := &s.Verdicts[i]; {
		case !want(v):
		case len(set) > 0 && set[len(set)-1].End == v.First:
			set[len(set)-1].End = v.End
		default:
			set = append(set, v.Range)
		}
	}
	return set
}

// Restrict is a new sheet with the verdicts on the IDs in keep alone.
func (s *Sheet) Restrict(keep ids.Set) Sheet {
	out := *s
	out.Verdicts = nil
	for _, r := range keep {
		from := s.firstEndingAfter(r.First)
		out.Verdicts = slices.Grow(out.Verdicts, s.firstEndingAfter(r.End)-from)
		for _, v := range s.Verdicts[from:] {
			if v.First >= r.End {
				break
			}
			v.Range = v.Clip(r)
			out.Add(v)
		}
	}
	return out
}

// Find is the verdict that covers id, with its whole range.
func (s *Sheet) Find(id uint64) (Verdict, bool) {
	if i := s.firstEndingAfter(id); i < len(s.Verdicts) && s.Verdicts[i].Has(id) {
		return s.Verdicts[i], true
	}
	return Verdict{}, false
}

// Merge joins sheets of one block, given in any order. It fails if they differ
// in setting or share an ID, since either would break a promise.
func Merge(sheets []Sheet) (Sheet, error) {
	if len(sheets) == 0 {
		return Sheet{}, errors.New("no sheets to merge")
	}
	out, total := sheets[0], 0
	out.Covered = false
	for _, s := range sheets {
		if s.Fill != out.Fill || s.Block != out.Block || s.Setting != out.Setting {
			return Sheet{}, fmt.Errorf("cannot merge a sheet of %s with one of %s", s.label(), out.label())
		}
		out.Provisional, out.Builder = out.Provisional || s.Provisional, cmp.Or(out.Builder, s.Builder)
		for _, program := range s.Programs {
			out.JudgedBy(program)
		}
		total += len(s.Verdicts)
	}
	// Sorting the sheets first leaves the verdicts all but sorted.
	sheets = slices.SortedFunc(slices.Values(sheets), func(a, b Sheet) int { return cmp.Compare(a.first(), b.first()) })
	all := make([]Verdict, 0, total)
	for _, s := range sheets {
		all = append(all, s.Verdicts...)
	}
	slices.SortFunc(all, func(a, b Verdict) int { return cmp.Compare(a.First, b.First) })
	out.Verdicts = all[:0]
	var end uint64
	for _, v := range all {
		if v.First < end {
			return Sheet{}, fmt.Errorf("event %d has two verdicts in %s", v.First, out.label())
		}
		end = v.End
		out.Add(v)
	}
	return out, nil
}

func (s *Sheet) first() uint64 {
	if len(s.Verdicts) == 0 {
		return 0
	}
	return s.Verdicts[0].First
}

func (s *Sheet) label() string {
	return fmt.Sprintf("run %d block %d (%s)", s.Fill, s.Block, s.Describe())
}
