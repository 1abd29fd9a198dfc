package destination

// Some servers stamp a file with a time to live when it is written under a lifecycle rule, or when a rule is added. No
// request shows the stamp, and removing the rule does not take it off. So the present rules say that such a file will last
// only if they have been watched since it was written. Any other file is written again before it becomes an only copy.

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/util/pace"
)

const (
	// A Witness looks at the rules once in each lookPeriod. After longestBlink without an answer, a rule may have come and gone.
	lookPeriod, longestBlink = time.Second, 3 * time.Second
	// maxWitnessed bounds a Witness's memory. It is three days of blocks of a second.
	maxWitnessed = 1 << 18
)

// Witness watches the lifecycle rules of one bucket, and knows which files were written under the present ones. It keeps
// nothing on disk, since nobody watches while a process is down. It does nothing for a folder. The zero value is ready
// for use, and is safe for concurrent use.
type Witness struct {
	mu      sync.Mutex
	rules   rules
	looked  time.Time
	changes int // of the rules
	// written has the keys of the files. It is replaced, and never emptied, when the watch breaks. So a write that was
	// under way meanwhile is noted in a map that no longer counts.
	written map[string]bool
}

// look reads the rules, and returns them with the number of changes that it has seen.
func (w *Witness) look(ctx context.Context, b *bucket) (_ rules, changes int, _ error) {
	r, err := b.readRules(ctx)
	if err != nil {
		return r, 0, err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	changed := !r.sameAs(w.rules)
	if changed {
		w.changes++
	}
	if changed || time.Since(w.looked) > longestBlink || len(w.written) >= maxWitnessed {
		w.written = map[string]bool{}
	}
	w.rules, w.looked = r, time.Now()
	return r, w.changes, nil
}

// Changes counts how often the Witness has found the rules changed.
func (w *Witness) Changes() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.changes
}

// Watch keeps looking at a destination's rules until stop is called. Calls may overlap.
func (w *Witness) Watch(ctx context.Context, d Destination) (stop func()) {
	b, isBucket := d.(*bucket)
	if !isBucket {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	lookIfDue := func() {
		w.mu.Lock()
		due := time.Since(w.looked) >= lookPeriod && !w.rules.goByTheMoment()
		w.mu.Unlock()
		if due {
			_, _, _ = w.look(ctx, b) // the next look that succeeds finds the gap
		}
	}
	lookIfDue()
	var watching sync.WaitGroup
	watching.Go(func() {
		for pace.Sleep(ctx, lookPeriod/4) {
			lookIfDue()
		}
	})
	return func() {
		cancel()
		watching.Wait()
	}
}

// WatchUntilDone is Watch for as long as ctx lasts. It returns at once for a folder.
func (w *Witness) WatchUntilDone(ctx context.Context, d Destination) {
	if _, isBucket := d.(*bucket); isBucket {
		defer w.Watch(ctx, d)()
		<-ctx.Done()
	}
}

// witness notes a file, if write succeeds.
func (w *Witness) witness(key string, write func() error) error {
	w.mu.Lock()
	written := w.written
	w.mu.Unlock()
	err := write()
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil && written != nil && !w.rules.goByTheMoment() {
		written[key] = true
	}
	return err
}

// Writer returns a writer whose files the Witness notes.
func (w *Witness) Writer(of Writer) Writer {
	if locked, isBucket := of.(*bucketWriter); isBucket {
		return witnessedWriter{locked, w}
	}
	return of
}

type witnessedWriter struct {
	*bucketWriter
	by *Witness
}

func (w witnessedWriter) Put(ctx context.Context, name string, content func(io.Writer) error) error {
	return w.by.witness(w.key(name), func() error { return w.bucketWriter.Put(ctx, name, content) })
}

// Rewrite writes a file again. Its content must fail unless it gives the very bytes that the file has, which is why this
// needs no lock. If another writer replaces a manifest after Rewrite was called, that writer's bytes stay.
type Rewrite func(ctx context.Context, name string, content func(io.Writer) error) error

// Vouch is the evidence that some files will last. It fails as CheckKeeps does. It calls renew with those of the files
// that may have a stamp, and renew must write them again unless they are only copies already.
func (w *Witness) Vouch(ctx context.Context, d Destination, names []string, renew func(unwatched []string, _ Rewrite) error) error {
	b, isBucket := d.(*bucket)
	if !isBucket {
		return d.CheckKeeps(ctx, names...)
	}
	before, changesBefore, err := w.look(ctx, b)
	if err == nil {
		err = b.checkKeepsUnder(ctx, before, names)
	}
	if err != nil || before.goByTheMoment() {
		return err
	}
	w.mu.Lock()
	unwatched := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return w.written[b.key(name)] })
	w.mu.Unlock()
	err = renew(unwatched, func(ctx context.Context, name string, content func(io.Writer) error) error {
		options, err := b.overPresent(ctx, name)
		if err != nil {
			return err
		}
		return w.witness(b.key(name), func() error { return b.put(ctx, name, content, options) })
	})
	if err != nil {
		return err
	}
	_, changes, err := w.look(ctx, b)
	if err == nil && changes != changesBefore {
		return fmt.Errorf("the lifecycle rules of %s have changed while its files were checked", b.place())
	}
	return err
}
