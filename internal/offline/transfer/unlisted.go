package transfer

// A manifest can be lost, and a block can get another archive. So a transfer goes by the files that the folder has, and
// succeeds only if the manifest accounts for each: it is listed, or the listed one has all that it has.
//
// Equal contents do not show whose a file is, and another site finds its freed events by the file's name. So a transfer
// removes only a file that this site's own manifest has listed.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
)

// archivesBut lists the folder's archives, without those of some entries.
func (t *transfer) archivesBut(ctx context.Context, entries []manifest.Entry) (names []string, err error) {
	err = verify.Retry(ctx, func() error {
		names, err = t.folder.At.List(ctx)
		return err
	})
	known := map[string]bool{}
	for _, e := range entries {
		known[e.File] = true
	}
	return slices.DeleteFunc(names, func(name string) bool {
		id, ok := destination.SegmentOf(name)
		return !ok || id.Kind != segment.Archive || known[name]
	}), err
}

// survey finds the block of each file, and returns entries for the files that have results. It reads the verdicts of
// those for which the given entries do not say so.
func (t *transfer) survey(ctx context.Context, sound []manifest.Entry) (results []manifest.Entry, err error) {
	if err := t.folder.FindOrigin(ctx, t.run); err != nil {
		return nil, err
	}
	for _, e := range sound {
		if e.File != "" && (e.State == model.Complete || e.Saved+e.Summaries > 0) {
			results = append(results, e)
			t.addFile(e)
		}
	}
	names, err := t.archivesBut(ctx, results)
	if err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(t.Workers)
	for _, name := range names {
		group.Go(func() error {
			return verify.Retry(ctx, func() error {
				c, err := t.folder.ReadFile(ctx, name, t.folder.Verdicts)
				if err == nil && c.OfRun && c.HasDecisions() {
					t.tell(func() { t.addFile(c.Entry); results = append(results, c.Entry) })
				} else if verify.Spoiled(err) || verify.Cold(err) { // it is copied again, or accountForFiles names it
					return nil
				}
				return err
			})
		})
	}
	err = group.Wait()
	return results, err
}

// addFile notes that the folder has an entry's file. The caller holds t.mu, or is alone.
func (t *transfer) addFile(e manifest.Entry) {
	if e.File != "" && !slices.Contains(t.files[e.Block], e.File) {
		t.files[e.Block] = append(t.files[e.Block], e.File)
	}
}

// filesBut is a block's files in the folder, without one.
func (t *transfer) filesBut(block uint64, name string) (others []string) {
	t.tell(func() { others = slices.Sorted(slices.Values(t.files[block])) })
	return slices.DeleteFunc(others, func(other string) bool { return other == name })
}

// replacedFiles lists this site's files that no entry names any more. The caller holds t.mu.
func (t *transfer) replacedFiles() []string {
	replaced := maps.Clone(t.own)
	for _, e := range t.entries {
		delete(replaced, e.File)
	}
	maps.DeleteFunc(replaced, func(name string, own bool) bool { return !own || name == "" })
	return slices.Sorted(maps.Keys(replaced))
}

// accountForFiles removes the files that the written manifest has outdated, and fails if it lacks any other.
func (t *transfer) accountForFiles(ctx context.Context) error {
	names, err := t.archivesBut(ctx, slices.Collect(maps.Values(t.entries)))
	var failures []error
	for _, name := range names {
		if len(failures) == maxFailures {
			break
		} else if err := verify.Retry(ctx, func() error { return t.accountFor(ctx, name) }); err != nil {
			failures = append(failures, err)
		}
	}
	for _, block := range slices.Sorted(maps.Keys(t.apart)) {
		failures = append(failures, verify.Retry(ctx, func() error { return t.checkHasSites(ctx, t.apart[block]) }))
	}
	return errors.Join(append(failures, err)...)
}

var errUnlisted = verify.Final("the manifest does not list it")

func (t *transfer) accountFor(ctx context.Context, name string) error {
	unlisted := func(why string) error {
		return fmt.Errorf("%s in %s %s, and %w; move it out of the folder, keep it, and run this again", name, t.folder.URL(), why, errUnlisted)
	}
	c, err := t.folder.ReadFile(ctx, name, t.folder.Everything)
	for _, b := range t.apart {
		if manifest.SiteFile(b) == name && t.result.Destroyed.Has(b.Block) && (err != nil || c.HasDecisions()) {
			t.Notice("warning: %s in %s is damaged, and is all that is left of block %d", name, t.folder.URL(), b.Block)
			return nil
		} else if manifest.SiteFile(b) == name && b.Freed != nil {
			t.Notice("warning: %s in %s stays, since block %d was freed into it; the file that is listed has its events too", name, t.folder.URL(), b.Block)
			return nil
		}
	}
	switch {
	case verify.Spoiled(err):
		return unlisted("is damaged")
	case err != nil:
		return err
	case !c.OfRun:
		return unlisted("is of another run")
	}
	var listed verify.Contents
	if e := t.listed(c.Block); e.File != "" {
		if listed, err = t.folder.ReadFile(ctx, e.File, t.folder.Everything); err != nil {
			return err
		}
	}
	if !listed.Covers(c) {
		return unlisted(fmt.Sprintf("has results that the entry of block %d lacks", c.Block))
	}
	if !t.own[name] {
		t.Notice("warning: %s in %s adds nothing to block %d, but stays, since it may be another site's only copy", name, t.folder.URL(), c.Block)
		return nil
	}
	if err := t.writer.Remove(ctx, name); err != nil {
		return fmt.Errorf("%s is an outdated copy of block %d, and must be removed: %w", name, c.Block, err)
	}
	t.Notice("removed %s, an outdated copy of block %d", name, c.Block)
	return nil
}
