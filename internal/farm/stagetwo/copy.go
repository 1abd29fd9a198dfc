package stagetwo

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
)

// These bound a task's memory, whatever the size of its segments.
const (
	readsAtOnce  = 16
	windowEvents = 64       // fetched and sorted together
	parcelBytes  = 32 << 20 // of events, after which a sheet is cut
)

// byRun is a set of events of any runs.
type byRun map[uint32]ids.Set

func (b byRun) add(run uint32, more ids.Set) {
	set := b[run]
	set.AddSet(more)
	b[run] = set
}

func heldBy(sheets []parcel.Sheet) byRun {
	held := byRun{}
	for _, s := range sheets {
		held.add(s.Run, s.Held())
	}
	return held
}

// input is a segment that a task takes events from.
type input struct {
	api.Source
	held     byRun
	shadowed map[api.EventRef]int
}

// scan calls fn once for each wanted event, with the record that counts.
func (w *Worker) scan(ctx context.Context, in *input, want byRun, fn func(run uint32, e parcel.Stored) error) error {
	var anyRun ids.Set
	for _, set := range want {
		anyRun.AddSet(set)
	}
	if len(anyRun) == 0 {
		return nil
	}
	seen := map[api.EventRef]int{}
	return w.Stores.Scan(ctx, in.Segment, in.Stores, anyRun, func(run uint32, e parcel.Stored) error {
		w.Advance()
		event := api.EventRef{Run: run, ID: e.ID}
		if seen[event]++; !want[run].Has(e.ID) || seen[event] != in.shadowed[event]+1 {
			return nil
		}
		return fn(run, e)
	})
}

// write puts sheets, and the events that they hold, on two racks.
func (w *Worker) write(ctx context.Context, task *api.Task, kind segment.Kind, sheets []parcel.Sheet, inputs []input) (api.Commit, error) {
	w.Enter(api.Writing)
	id, stores, err := w.Stores.Put(ctx, kind, task.Lease, func(add func(*parcel.Parcel) error) error {
		for i := range sheets {
			if err := w.writeSheet(ctx, &sheets[i], inputs, add); err != nil {
				return err
			}
		}
		return nil
	})
	return commitOf(task, sheets, id, stores), err
}

// writeSheet adds a sheet with its events in ID order. It makes one parcel,
// unless the events are too many to hold: then one for each range of IDs.
func (w *Worker) writeSheet(ctx context.Context, s *parcel.Sheet, inputs []input, add func(*parcel.Parcel) error) error {
	var (
		events []parcel.Stored
		bytes  int
		from   uint64
	)
	cut := func(end uint64) error {
		p := parcel.Parcel{Sheet: s.Restrict(ids.Set{{First: from, End: end}}), Events: events}
		events, bytes, from = nil, 0, end
		defer w.Advance()
		return add(&p)
	}
	for window := range slices.Chunk(slices.Collect(each(s.Held())), windowEvents) {
		if bytes >= parcelBytes {
			if err := cut(window[0]); err != nil {
				return err
			}
		}
		fetched, err := w.fetch(ctx, inputs, s.Run, window)
		if err != nil {
			return err
		}
		for _, e := range fetched {
			events, bytes = append(events, e), bytes+len(e.Data)
		}
	}
	return cut(math.MaxUint64)
}

// fetch returns copies of the events with the given IDs, which are sorted.
func (w *Worker) fetch(ctx context.Context, inputs []input, run uint32, window []uint64) ([]parcel.Stored, error) {
	var want ids.Set
	for _, id := range window {
		want.Add(ids.One(id))
	}
	found := make([][]parcel.Stored, len(inputs))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readsAtOnce)
	for i := range inputs {
		if share := inputs[i].held[run].Intersect(want); len(share) > 0 {
			group.Go(func() error {
				return w.scan(ctx, &inputs[i], byRun{run: share}, func(_ uint32, e parcel.Stored) error {
					found[i] = append(found[i], parcel.Stored{ID: e.ID, Data: slices.Clone(e.Data)})
					return nil
				})
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	events := slices.Concat(found...)
	slices.SortFunc(events, func(a, b parcel.Stored) int { return cmp.Compare(a.ID, b.ID) })
	if !slices.EqualFunc(events, window, func(e parcel.Stored, id uint64) bool { return e.ID == id }) {
		return nil, fmt.Errorf("the sheets of run %d hold %d events in %v, but their segments gave %d", run, len(window), want.Span(), len(events))
	}
	return events, nil
}
