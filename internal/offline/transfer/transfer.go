// Package transfer copies a run's archives out of the site, verifies them there, and
// may then have the stores free them.
//
// The order is what keeps events safe: a file is synced and read back, then the manifest
// that lists it is, and only then is the ledger told. Any step may be repeated.
package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	pollPeriod = 200 * time.Millisecond
	// A step is tried this often, after pauses that double: for 15 s in all.
	attempts, firstPause = 7, 250 * time.Millisecond
	// maxFailures ends a transfer early: that many failed blocks have one cause, such as the destination.
	maxFailures = 8
	// freePatience is how long the stores may go without freeing one more block.
	freePatience = 2 * time.Minute
)

// Config says what to transfer.
type Config struct {
	Reader  *archive.Reader
	Run     uint32
	To      string // a URL; the run gets a folder there
	Follow  bool   // wait for blocks to close, until the run is done
	Workers int    // blocks at a time
	Free    bool
	Control interface { // as an operator; used only to free
		Free(context.Context, api.Free) (int, error)
	}
	// Progress is called for each block once it is verified, and Notice with what else
	// the user should know. Calls do not overlap.
	Progress func(Progress)
	Notice   func(format string, args ...any)
}

// Progress is a block that is at the destination.
type Progress struct {
	Entry
	Resumed   bool `json:"resumed"`             // it was there already
	Destroyed bool `json:"destroyed,omitempty"` // there was nothing left to copy
}

// Result sums up a transfer.
type Result struct {
	Run     uint32  `json:"run"`
	URL     string  `json:"url"` // of the run's folder
	Copied  int     `json:"copied_blocks"`
	Resumed int     `json:"resumed_blocks"`
	Bytes   int64   `json:"copied_bytes"`
	Seconds float64 `json:"seconds"`
	Freed   int     `json:"freed_blocks"`
	// These are block numbers. Kept were not freed, since a late result could still change them.
	Kept      ids.Set `json:"kept,omitempty"`
	Destroyed ids.Set `json:"destroyed,omitempty"`
}

type transfer struct {
	Config
	to       destination.Destination
	resuming bool // no earlier transfer got to the end

	mu       sync.Mutex
	run      api.RunInfo
	entries  map[uint64]Entry
	menus    map[string]string
	visited  ids.Set   // blocks that were placed, or failed
	unlisted []outcome // since the manifest was last written
	failures []error
	result   Result
}

// Run transfers a run, or carries on with it. If that was done before, it verifies it again and mends what it can.
func Run(ctx context.Context, c Config) (Result, error) {
	began := time.Now()
	t := &transfer{Config: c, entries: map[uint64]Entry{}, menus: map[string]string{}}
	if err := t.prepare(ctx); err != nil {
		return Result{}, err
	}
	group, working := errgroup.WithContext(ctx)
	placed := make(chan struct{})
	group.Go(func() error {
		defer close(placed)
		return t.placeAll(working)
	})
	group.Go(func() error {
		for {
			select {
			case <-placed:
				return nil
			case <-time.After(t.checkpointPeriod()):
				if err := t.checkpoint(working, false); err != nil {
					return err
				}
			}
		}
	})
	err := group.Wait()
	if err == nil {
		err = t.checkpoint(ctx, len(t.failures) == 0)
	}
	t.result.Seconds = time.Since(began).Seconds()
	return t.result, cmp.Or(ctx.Err(), errors.Join(append(t.failures, err)...))
}

// prepare refuses all that it can before anything is copied, and takes up an earlier manifest.
func (t *transfer) prepare(ctx context.Context) (err error) {
	if t.run, err = t.Reader.Run(ctx, t.Run); err != nil {
		return err
	}
	if t.to, err = destination.Open(t.To, fmt.Sprint("run-", t.run.Number)); err != nil {
		return err
	}
	t.result = Result{Run: t.run.Number, URL: t.to.URL()}
	if len(t.to.URL()) > api.MaxURLBytes {
		return fmt.Errorf("a destination may have at most %d bytes", api.MaxURLBytes)
	}
	if folder, local := t.to.(destination.Folder); local {
		stores, err := t.Reader.Ledger.Stores(ctx)
		if err := cmp.Or(err, checkOutside(string(folder), t.Reader.Site, stores)); err != nil {
			return err
		}
		if t.Free && inMemory(string(folder)) && !inMemory(t.Reader.Site.Dir) {
			return fmt.Errorf("%s is in memory, so a restart would lose the events that the stores had freed; choose a folder on a disk", folder)
		}
	}
	if !t.run.Drained && !t.Follow {
		return fmt.Errorf("run %d is not finished; add --follow to copy its blocks as they complete", t.run.Number)
	}
	if t.Free {
		if err := t.free(ctx, nil); err != nil { // only an operator may
			return err
		}
	}
	if err := t.to.Prepare(ctx); err != nil {
		return err
	}
	earlier, err := readManifest(ctx, t.to, t.run.Run)
	if errors.Is(err, errGarbled) {
		t.Notice("%v; writing it afresh", err)
		err = nil
	}
	t.resuming = !earlier.Complete
	maps.Copy(t.menus, earlier.Menus)
	for _, e := range earlier.Blocks {
		t.entries[e.Block] = e
	}
	return err
}

// placeAll visits each block once it is closed, until the run has no more.
func (t *transfer) placeAll(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(t.Workers + 1)
	group.Go(func() error {
		for {
			run, err := t.Reader.Run(ctx, t.result.Run)
			if err == nil {
				err = t.startClosed(ctx, group, run)
			}
			if err != nil && !errors.Is(err, api.ErrUnavailable) && !errors.Is(err, api.ErrNotReady) || err != nil && !t.Follow {
				return err
			}
			if err == nil && run.Drained && t.visited.Len() == run.Blocks {
				return nil
			}
			if err != nil && ctx.Err() == nil {
				t.tell(func() { t.Notice("%v; trying again", err) })
				pace.Sleep(ctx, time.Second)
			}
			if !pace.Sleep(ctx, pollPeriod) {
				return ctx.Err()
			}
		}
	})
	return group.Wait()
}

func (t *transfer) tell(fn func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	fn()
}

// startClosed hands the closed blocks that are new to the workers.
func (t *transfer) startClosed(ctx context.Context, workers *errgroup.Group, run api.RunInfo) error {
	t.tell(func() { t.run = run })
	rest := t.visited.Missing(ids.Range{End: run.Blocks}).Span()
	return t.Reader.EachBlock(ctx, archive.Query{Run: run.Number, Blocks: rest}, func(b api.Block) error {
		if b.State != api.Open && !t.visited.Has(b.Block) {
			t.visited.Add(ids.One(b.Block))
			workers.Go(func() error { return t.visit(ctx, b) })
		}
		return ctx.Err()
	})
}

// visit places one block. A failure costs that block alone, unless there are many.
func (t *transfer) visit(ctx context.Context, b api.Block) error {
	var earlier Entry
	t.tell(func() { earlier = t.entries[b.Block] })
	place := func(ctx context.Context, b api.Block) (outcome, error) { return t.place(ctx, b, earlier) }
	err := retry(ctx, func() error { return archive.MapBlocks(ctx, t.Reader, []api.Block{b}, 1, place, t.note) })
	if err == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.failures = append(t.failures, err); len(t.failures) < maxFailures {
		return nil
	}
	return errors.New("giving up; the same command carries on from here")
}

func (t *transfer) note(o outcome) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if o.block.State == api.Open {
		return fmt.Errorf("block %d was opened again by a late result", o.Block)
	}
	t.entries[o.Block], t.unlisted = o.Entry, append(t.unlisted, o)
	switch r := &t.result; {
	case o.Destroyed:
		r.Destroyed.Add(ids.One(o.Block))
	case o.Resumed:
		r.Resumed++
	case o.File != "":
		r.Copied, r.Bytes = r.Copied+1, r.Bytes+o.Bytes
	}
	if t.Free && o.free == nil && o.File != "" {
		t.result.Kept.Add(ids.One(o.Block))
	}
	t.Progress(o.Progress)
	return nil
}

func retry(ctx context.Context, step func() error) error {
	for attempt := 1; ; attempt++ {
		if err := step(); err == nil || errors.Is(err, errLost) || attempt == attempts || !pace.Sleep(ctx, firstPause<<(attempt-1)) {
			return err
		}
	}
}

// checkpointPeriod grows with the run, since the whole manifest is written each time.
func (t *transfer) checkpointPeriod() (period time.Duration) {
	t.tell(func() { period = time.Second + time.Duration(min(t.run.Blocks, 30_000))*time.Millisecond })
	return period
}

// checkpoint lists the blocks verified so far in the manifest, and then frees them.
func (t *transfer) checkpoint(ctx context.Context, complete bool) error {
	t.mu.Lock()
	news := t.unlisted
	t.unlisted = nil
	m := Manifest{Complete: complete || !t.resuming, Run: t.run, Menus: t.menus, Blocks: slices.AppendSeq([]Entry{}, maps.Values(t.entries))}
	t.mu.Unlock()
	if len(news) == 0 && !complete {
		return nil
	}
	slices.SortFunc(m.Blocks, func(a, b Entry) int { return cmp.Compare(a.Block, b.Block) })
	err := retry(ctx, func() error {
		if err := t.fetchMenus(ctx, news); err != nil {
			return err
		}
		return m.write(ctx, t.to)
	})
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(slices.DeleteFunc(news, func(o outcome) bool { return o.free == nil }), api.MaxFreeBlocks) {
		if err := t.free(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

func (t *transfer) fetchMenus(ctx context.Context, news []outcome) error {
	for _, o := range news {
		for _, share := range o.block.EveryShare() {
			if _, known := t.menus[share.Menu]; known || o.File == "" {
				continue
			}
			stored, err := t.Reader.Ledger.Menu(ctx, share.Menu)
			if err != nil {
				return err
			}
			t.menus[share.Menu] = string(stored.Text)
		}
	}
	return nil
}

// free returns once the stores have given up the events of some blocks.
func (t *transfer) free(ctx context.Context, batch []outcome) error {
	request := api.Free{Run: t.result.Run, Blocks: map[uint64]api.Freed{}}
	for _, o := range batch {
		request.Blocks[o.Block] = *o.free
	}
	for least, moved := len(batch), time.Now(); ; {
		waiting, err := t.Control.Free(ctx, request)
		switch {
		case err == nil && waiting == 0:
			t.tell(func() { t.result.Freed += len(batch) })
			return nil
		case err != nil && !errors.Is(err, api.ErrNotReady) && !errors.Is(err, api.ErrUnavailable):
			return err
		case err == nil && waiting < least:
			least, moved = waiting, time.Now()
		case time.Since(moved) > freePatience:
			return cmp.Or(err, fmt.Errorf("%d blocks are copied but not freed, since their decisions must first be rewritten on stores in two racks; "+
				"see `kestrel status`, and run this again", waiting))
		}
		if !pace.Sleep(ctx, pollPeriod) {
			return ctx.Err()
		}
	}
}
