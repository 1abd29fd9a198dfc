package histograms

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
)

const (
	// LongestRecent is how far back recent counts go, and RecentStep how finely they are divided in time.
	LongestRecent, RecentStep = time.Minute, 5 * time.Second
	// pageNumbers is the [numbersIn] up to which histograms share a page. It bounds what a save writes of those that are no
	// longer filled.
	pageNumbers = 1 << 15
)

// run is the histograms of one run. It lists all of them, and has their specs and counts in pages, which are stored and
// loaded one by one. So an earlier form of an edited histogram costs neither memory nor commits.
type run struct {
	number ids.Run
	forms  map[histogram.ID]*form
	pages  map[int]*page
	// reach has, for each family of menus, the end of the last block that was counted under it.
	reach map[string]uint64
	// reports has each node's last one that has added to the run. It is stored with the counts, so no leader adds one twice.
	reports map[string]reportNumber
	recent  []step // oldest first
	used    uint64
	paged   bool // it is stored in the form of site version 4

	unsaved, saving *save     // for the counts that Save has not yet taken, and for those that it took last
	due             time.Time // for the next save
	written         int       // the bytes of the last save
}

// form is a histogram with one choice of bins, cuts and events.
type form struct {
	Name string `json:"name"`
	Page int    `json:"page"`
	// Numbers is its [numbersIn].
	Numbers int `json:"numbers"`
	// Family is that of the run's latest menu with this form, and Given is when that family was given it.
	Family string    `json:"family"`
	Given  time.Time `json:"given,omitzero"`
}

type reportNumber struct {
	Boot   uint64 `json:"boot"`
	Number uint64 `json:"number"`
}

type page struct {
	histograms map[histogram.ID]*merged // nil unless it is in memory
	numbers    int                      // of those
	used       uint64
	length     int   // of its JSON, when it was last stored
	stored     bool  // it has not changed since then
	saving     *save // by which it was stored, in this term
}

type merged struct {
	spec histogram.Spec
	sum  histogram.Sum
}

// step has the counts that arrived in one RecentStep.
type step struct {
	began  time.Time
	counts map[histogram.ID]*histogram.Sum
}

// numbersIn measures a histogram's memory when it is full. It counts the cells and the listed edges.
func numbersIn(s *histogram.Spec) int {
	numbers := s.Cells()
	for _, axis := range s.Axes {
		numbers += len(axis.Uneven)
	}
	return numbers
}

func (p *page) add(id histogram.ID, s *histogram.Spec) *merged {
	p.histograms[id], p.numbers = &merged{*s, histogram.NewSum(s.Cells())}, p.numbers+numbersIn(s)
	return p.histograms[id]
}

// place gives a new form an empty histogram, in the last page if that is in memory and has room.
func (r *run) place(id histogram.ID, s *histogram.Spec) *merged {
	last := 0
	for at := range r.pages {
		last = max(last, at)
	}
	if p := r.pages[last]; p == nil || p.histograms == nil || p.numbers+numbersIn(s) > pageNumbers {
		last++
		r.pages[last] = &page{histograms: map[histogram.ID]*merged{}}
	}
	r.forms[id], r.pages[last].stored = &form{Name: s.Name, Page: last, Numbers: numbersIn(s)}, false
	return r.pages[last].add(id, s)
}

// settled reports whether the quorum has all of the run's counts.
func (r *run) settled() bool { return r.unsaved == nil && r.saving.committed() }

// compareAge is positive if the run has had the first form later than the second. That goes by the blocks of their menus,
// since a switch by version stores no file, and a backlog brings an old menu's counts late.
func (r *run) compareAge(a, b *form) int {
	return cmp.Or(cmp.Compare(r.reach[a.Family], r.reach[b.Family]), a.Given.Compare(b.Given))
}

// newestFirst lists the forms by compareAge.
func (r *run) newestFirst() []histogram.ID {
	return slices.SortedFunc(maps.Keys(r.forms), func(a, b histogram.ID) int {
		return cmp.Or(r.compareAge(r.forms[b], r.forms[a]), cmp.Compare(a, b))
	})
}

// latest returns a histogram's counts in the present step.
func (r *run) latest(id histogram.ID, cells int, now time.Time) *histogram.Sum {
	if len(r.recent) == 0 || now.Sub(r.recent[len(r.recent)-1].began) >= RecentStep {
		r.recent = append(r.recent, step{now, map[histogram.ID]*histogram.Sum{}})
	}
	latest := r.recent[len(r.recent)-1].counts
	if latest[id] == nil {
		latest[id] = new(histogram.NewSum(cells))
	}
	return latest[id]
}

func (r *run) forgetOld(now time.Time) {
	r.recent = slices.DeleteFunc(r.recent, func(s step) bool { return now.Sub(s.began) > LongestRecent })
}

// since adds up the steps that began no earlier than a time.
func (r *run) since(id histogram.ID, cells int, from time.Time) model.Histogram {
	sum := model.Histogram{Cells: make([]uint64, cells)}
	for _, s := range r.recent {
		if c := s.counts[id]; c != nil && !s.began.Before(from) {
			sum.Events, sum.Eligible = sum.Events+c.Events(), sum.Eligible+c.Eligible()
			c.AddTo(sum.Cells)
		}
	}
	return sum
}
