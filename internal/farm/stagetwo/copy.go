package stagetwo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
)

// These constants bound a task's memory, whatever the size of its segments.
const (
	readsAtOnce      = 16
	windowEvents     = 64       // fetched and sorted together, until their size is known
	mostWindowEvents = 16 << 10 // for small events
	windowBytes      = 16 << 20 // of a window of more than one event
	parcelBytes      = 32 << 20 // of events, after which a sheet is cut
	// summaryWeight is how often a summary's bytes count toward those limits. It holds a parcel's summaries to 16 MiB.
	summaryWeight = 4
)

// weighed is what an event counts toward windowBytes and parcelBytes.
func weighed(e parcel.Stored) int { return e.Bytes() + (summaryWeight-1)*len(e.Summary) }

// byFill is a set of events that may belong to several fills.
type byFill map[ids.Fill]ids.Set

func (b byFill) add(fill ids.Fill, more ids.Set) {
	set := b[fill]
	set.AddSet(more)
	b[fill] = set
}

func heldBy(sheets []parcel.Sheet) byFill {
	held := byFill{}
	for _, s := range sheets {
		held.add(s.Fill, s.Held())
	}
	return held
}

// input is a segment that a task takes events from.
type input struct {
	model.Source
	held     byFill
	shadowed map[nodeapi.EventRef]int
}

// readEach calls read for each input, readsAtOnce at a time, until a call fails.
func (r *Runner) readEach(ctx context.Context, inputs int, read func(ctx context.Context, input int) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var taken atomic.Int64
	readers := r.Clock.Group()
	for range min(inputs, readsAtOnce) {
		readers.Go(func() {
			for n := int(taken.Add(1)); n <= inputs && ctx.Err() == nil; n = int(taken.Add(1)) {
				if err := read(ctx, n-1); err != nil {
					fail(err)
				}
			}
		})
	}
	readers.Wait()
	return context.Cause(ctx)
}

// scan calls fn once for each wanted event, with the record that counts.
func (r *Runner) scan(ctx context.Context, in *input, want byFill, fn func(fill ids.Fill, e parcel.Stored) error) error {
	var anyRun ids.Set
	for _, set := range want {
		anyRun.AddSet(set)
	}
	if len(anyRun) == 0 {
		return nil
	}
	seen := map[nodeapi.EventRef]int{}
	return r.Stores.Scan(ctx, in.Segment, in.Stores, anyRun, func(fill ids.Fill, e parcel.Stored) error {
		r.advance()
		event := nodeapi.EventRef{Fill: fill, ID: e.ID}
		if seen[event]++; !want[fill].Has(e.ID) || seen[event] != in.shadowed[event]+1 {
			return nil
		}
		return fn(fill, e)
	})
}

// A fetcher returns copies of the events with the given IDs, which are sorted. It fails with errTooMuch if they are
// [weighed] at more than most bytes.
type fetcher func(window []uint64, most int) ([]parcel.Stored, error)

var errTooMuch = errors.New("the events are too large to be fetched together")

// sheetWriter adds sheets, and the events that they hold, to a segment. It fetches a window of events at a time. Each
// fetch costs a few round trips, so the window grows for as long as the events are small, as most summaries are. It shrinks
// when they are large.
type sheetWriter struct {
	*Runner
	add    func(*parcel.Parcel) error
	window int // in events; 0 before the first fetch
}

// write adds a sheet with its events in ID order. It makes one parcel,
// unless the events are too many to hold: then one for each range of IDs.
func (w *sheetWriter) write(s *parcel.Sheet, fetch fetcher) error {
	var (
		events []parcel.Stored
		bytes  int
		from   uint64
	)
	rewind := w.scratch.mark()
	defer rewind()
	cut := func(end uint64) error {
		defer rewind()
		p := parcel.Parcel{Sheet: s.Restrict(ids.Set{{First: from, End: end}}), Events: events}
		events, bytes, from = nil, 0, end
		defer w.advance()
		return w.add(&p)
	}
	for left := slices.Collect(each(s.Held())); len(left) > 0; {
		if bytes >= parcelBytes {
			if err := cut(left[0]); err != nil {
				return err
			}
		}
		fetched, size, err := w.next(left, fetch)
		if err != nil {
			return err
		}
		events, bytes, left = append(events, fetched...), bytes+size, left[len(fetched):]
	}
	return cut(math.MaxUint64)
}

// next fetches a window of events from the start of a list.
func (w *sheetWriter) next(left []uint64, fetch fetcher) (events []parcel.Stored, bytes int, err error) {
	w.window = cmp.Or(w.window, windowEvents)
	window, most := left[:min(len(left), w.window)], windowBytes
	if len(window) == 1 {
		most = math.MaxInt
	}
	rewind := w.scratch.mark()
	if events, err = fetch(window, most); errors.Is(err, errTooMuch) {
		rewind()
		w.window = min(len(window)/2, windowEvents)
		return w.next(left, fetch)
	}
	for _, e := range events {
		bytes += weighed(e)
	}
	if len(window) == w.window && bytes < windowBytes/4 {
		w.window = min(2*w.window, mostWindowEvents)
	}
	return events, bytes, err
}

// fetch is a fetcher that reads the inputs, and gives what keep makes of each event. That must share no memory with the
// event.
func (r *Runner) fetch(ctx context.Context, inputs []input, fill ids.Fill, window []uint64, most int, keep func(parcel.Stored) parcel.Stored) ([]parcel.Stored, error) {
	var want ids.Set
	for _, id := range window {
		want.Add(ids.One(id))
	}
	var bytes atomic.Int64
	found := make([][]parcel.Stored, len(inputs))
	if err := r.readEach(ctx, len(inputs), func(ctx context.Context, i int) error {
		return r.scan(ctx, &inputs[i], byFill{fill: inputs[i].held[fill].Intersect(want)}, func(_ ids.Fill, e parcel.Stored) error {
			if e = keep(e); bytes.Add(int64(weighed(e))) > int64(most) {
				return errTooMuch
			}
			found[i] = append(found[i], e)
			return nil
		})
	}); err != nil {
		return nil, err
	}
	events := slices.Concat(found...)
	slices.SortFunc(events, byID)
	if !slices.EqualFunc(events, window, func(e parcel.Stored, id uint64) bool { return e.ID == id }) {
		return nil, fmt.Errorf("the sheets of run %d hold %d events in %v, but their segments gave %d", fill, len(window), want.Span(), len(events))
	}
	return events, nil
}

func byID(a, b parcel.Stored) int { return cmp.Compare(a.ID, b.ID) }
