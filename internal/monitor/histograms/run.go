package histograms

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/histogram"
)

const (
	// LongestRecent is how far back recent counts go, and RecentStep how finely they are divided in time.
	LongestRecent, RecentStep = time.Minute, 5 * time.Second
	// A run has room for the histograms of this many menus that each have as many as they may.
	menusInRun = 4
)

// run is the histograms of one run.
type run struct {
	histograms map[histogram.ID]*merged
	recent     []step // oldest first
	used       uint64

	unsaved, saving *save // for the counts that Save has not yet taken, and for those that it took last
	savedAt         time.Time
}

// described is a histogram without its counts.
type described struct {
	Spec histogram.Spec `json:"spec"`
	// Given is when a menu with this histogram was last stored.
	Given time.Time `json:"given,omitzero"`
}

type counts struct {
	events, eligible uint64
	cells            []uint64
}

type merged struct {
	described
	counts
}

// step has the counts that arrived in one RecentStep.
type step struct {
	began  time.Time
	counts map[histogram.ID]*counts
}

// runRecord is a run as it is stored.
type runRecord struct {
	Histograms []described `json:"histograms"`
	// Counts is encoded as package histogram says.
	Counts []byte `json:"counts"`
}

func runOf(record runRecord) *run {
	r := &run{histograms: map[histogram.ID]*merged{}}
	for _, d := range record.Histograms {
		r.histograms[d.Spec.ID()] = &merged{d, counts{cells: make([]uint64, d.Spec.Cells())}}
	}
	entries, _ := histogram.Entries(record.Counts) // the quorum checks its records' sums
	for _, e := range entries {
		if h := r.histograms[e.ID]; h != nil {
			_ = h.add(e)
		}
	}
	return r
}

func (r *run) record() (record runRecord) {
	for _, id := range slices.Sorted(maps.Keys(r.histograms)) {
		h := r.histograms[id]
		record.Histograms, record.Counts = append(record.Histograms, h.described), histogram.Append(record.Counts, id, h.events, h.eligible, h.cells)
	}
	return record
}

// settled reports whether the quorum has all of the run's counts.
func (r *run) settled() bool {
	if r.unsaved != nil || r.saving == nil {
		return r.unsaved == nil
	}
	select {
	case <-r.saving.done:
		return true
	default:
		return false
	}
}

func (c *counts) add(e histogram.Entry) error {
	c.events, c.eligible = c.events+e.Events, c.eligible+e.Eligible
	return e.AddTo(c.cells)
}

// add merges a node's counts. It leaves out those of a histogram that was taken out of its menu before any had arrived.
func (r *run) add(encoded []byte, from *declaration, now time.Time) error {
	entries, err := histogram.Entries(encoded)
	if len(r.recent) == 0 || now.Sub(r.recent[len(r.recent)-1].began) >= RecentStep {
		r.recent = append(r.recent, step{now, map[histogram.ID]*counts{}})
	}
	latest, grown := r.recent[len(r.recent)-1].counts, false
	for _, e := range entries {
		h, spec := r.histograms[e.ID], from.specs[e.ID]
		if h == nil && spec == nil {
			continue
		} else if h == nil {
			h = &merged{counts: counts{cells: make([]uint64, spec.Cells())}}
			r.histograms[e.ID], grown = h, true
		}
		if spec != nil && !from.given.Before(h.Given) {
			h.described = described{*spec, from.given}
		}
		if latest[e.ID] == nil {
			latest[e.ID] = &counts{cells: make([]uint64, len(h.cells))}
		}
		err = errors.Join(err, h.add(e), latest[e.ID].add(e))
	}
	if grown {
		r.trim()
	}
	return err
}

// newestFirst lists the histograms by when they were declared.
func (r *run) newestFirst() []histogram.ID {
	return slices.SortedFunc(maps.Keys(r.histograms), func(a, b histogram.ID) int {
		return cmp.Or(r.histograms[b].Given.Compare(r.histograms[a].Given), cmp.Compare(a, b))
	})
}

// trim drops the histograms that were declared longest ago, if the run has no room for them.
func (r *run) trim() {
	cells := 0
	for i, id := range r.newestFirst() {
		if cells += len(r.histograms[id].cells); i >= menusInRun*histogram.MaxHistograms || cells > menusInRun*histogram.MaxCells {
			delete(r.histograms, id)
		}
	}
}

func (r *run) forgetOld(now time.Time) {
	r.recent = slices.DeleteFunc(r.recent, func(s step) bool { return now.Sub(s.began) > LongestRecent })
}

// since adds up the steps that began no earlier than a time.
func (r *run) since(id histogram.ID, from time.Time) counts {
	sum := counts{cells: make([]uint64, len(r.histograms[id].cells))}
	for _, s := range r.recent {
		if c := s.counts[id]; c != nil && !s.began.Before(from) {
			sum.events, sum.eligible = sum.events+c.events, sum.eligible+c.eligible
			for i, count := range c.cells {
				sum.cells[i] += count
			}
		}
	}
	return sum
}
