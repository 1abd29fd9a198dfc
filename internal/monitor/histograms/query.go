package histograms

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

// Find returns copies of the histograms that a query asks for. A run that has none gives an empty list.
func (b *Book) Find(q userapi.HistogramQuery, now time.Time) (found model.RunHistograms, _ error) {
	if err := check(q); err != nil {
		return found, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if err := b.loadSizes(); err != nil {
		return found, err
	}
	found = model.RunHistograms{Run: q.Run, Histograms: []model.Histogram{}, Kept: append([]ids.Run{}, slices.Sorted(maps.Keys(b.sizes))...)}
	if q.Run == 0 && len(found.Kept) > 0 {
		found.Run = found.Kept[len(found.Kept)-1]
	}
	at, kept := slices.BinarySearch(found.Kept, found.Run)
	if !kept {
		return found, nil
	}
	var previous ids.Run
	if at > 0 {
		previous = found.Kept[at-1]
	}
	r, err := b.load(found.Run)
	if err != nil {
		return found, err
	}
	from, named := now.Add(-q.Recent), r.named(q.Names)
	if first := slices.IndexFunc(r.recent, func(s step) bool { return !s.began.Before(from) }); q.Recent > 0 && first >= 0 {
		found.Span = now.Sub(r.recent[first].began)
	}
	found.Matching = len(named)
	names, numbers := slices.Sorted(maps.Keys(named))[:min(len(named), cmp.Or(q.Limit, len(named)))], 0
	for _, name := range names {
		numbers += r.forms[named[name]].Numbers
	}
	if numbers > loadedNumbers {
		return found, rpc.ErrInvalid.With("these %d histograms of run %d have %d bins and edges, and one answer may have %d; name fewer of them",
			len(names), found.Run, numbers, loadedNumbers)
	}
	for _, name := range names {
		id := named[name]
		counted, err := b.histogram(r, id)
		if err != nil {
			return found, err
		} else if counted == nil {
			continue
		}
		h := model.Histogram{Events: counted.sum.Events(), Eligible: counted.sum.Eligible()}
		if q.Recent > 0 {
			h = r.since(id, counted.sum.Size(), from)
		} else {
			h.Cells = counted.sum.Cells(nil)
		}
		h.Spec = counted.spec
		if h.Spec.Name = name; q.Compare {
			if h.Reference, err = b.reference(cmp.Or(q.Reference, h.Spec.Reference, previous), id); err != nil {
				return found, err
			}
		}
		found.Histograms = append(found.Histograms, h)
	}
	return found, nil
}

// WithAlarms returns copies of a run's counts, for each histogram of a menu that has an alarm. The version is as for
// [Book.Declared]. A histogram has a Reference only if it names that run.
//
// Counts under another menu are left out until [Book.TakeGrowth] has returned them, so that the alarms can set them aside.
func (b *Book) WithAlarms(number ids.Run, version string) (found []model.Histogram, _ error) {
	d, err := b.declaration(version)
	if err != nil {
		return nil, err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	r, err := b.load(number)
	if err != nil {
		return nil, err
	}
	untaken := map[histogram.ID][]growthKey{}
	for key := range b.growth {
		if key.run == number && key.menu != version {
			untaken[key.id] = append(untaken[key.id], key)
		}
	}
	for _, s := range d.Specs {
		if s.Alarm == 0 {
			continue
		}
		h, id := model.Histogram{Spec: s, Cells: make([]uint64, s.Cells())}, s.ID()
		if counted, err := b.histogram(r, id); err != nil {
			return nil, err
		} else if counted != nil {
			h.Events = counted.sum.Events()
			counted.sum.AddTo(h.Cells)
			for _, key := range untaken[id] {
				other := b.growth[key].total(key, nil)
				h.Events -= min(other.Events, h.Events)
				for i, count := range other.Cells {
					h.Cells[i] -= min(count, h.Cells[i])
				}
			}
		}
		if h.Reference, err = b.reference(s.Reference, id); err != nil {
			return nil, err
		}
		found = append(found, h)
	}
	return found, nil
}

func check(q userapi.HistogramQuery) error {
	for _, pattern := range q.Names {
		if _, err := path.Match(pattern, ""); err != nil {
			return rpc.ErrInvalid.With("%q is no pattern for names, such as muon_*", pattern)
		}
	}
	switch {
	case q.Recent != 0 && (q.Recent < RecentStep || q.Recent > LongestRecent):
		return rpc.ErrInvalid.With("recent counts go back from %v to %v, and %v was asked for", RecentStep, LongestRecent, q.Recent)
	case q.Limit < 0:
		return rpc.ErrInvalid.With("the limit must not be negative")
	case q.Reference != 0 && !q.Compare:
		return rpc.ErrInvalid.With(`a "reference" needs "compare"`)
	}
	return nil
}

// named returns the histograms whose names match a pattern. If a histogram was changed in the run, its newest form has its
// name, and the earlier ones are NAME~1, NAME~2 and so on.
func (r *run) named(patterns []string) map[string]histogram.ID {
	named, forms := map[string]histogram.ID{}, map[string]int{}
	for _, id := range r.newestFirst() {
		name := r.forms[id].Name
		if forms[name]++; forms[name] > 1 {
			name = fmt.Sprint(name, "~", forms[name]-1)
		}
		matches := func(pattern string) bool {
			matched, _ := path.Match(pattern, name)
			return matched
		}
		if len(patterns) == 0 || slices.ContainsFunc(patterns, matches) {
			named[name] = id
		}
	}
	return named
}

// reference returns nil if a run has no events in the histogram, or has it only with other bins, cuts or events.
func (b *Book) reference(number ids.Run, id histogram.ID) (*model.ReferenceHistogram, error) {
	if _, kept := b.sizes[number]; !kept {
		return nil, nil
	}
	r, err := b.load(number)
	if err != nil {
		return nil, err
	}
	h, err := b.histogram(r, id)
	if h == nil || h.sum.Events() == 0 {
		return nil, err
	}
	return &model.ReferenceHistogram{Run: number, Events: h.sum.Events(), Cells: h.sum.Cells(nil)}, nil
}
