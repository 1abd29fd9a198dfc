package transfer

// A complete block never changes, unless a disaster has made the site forget it and decide its events again. What was
// confirmed before is then only at the destinations, so its files stay as they are, and stay listed.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
)

var errDecidedAgain = errors.New("that file stays")

func (t *transfer) decidedAgain(e Entry) error {
	return fmt.Errorf("the site has decided block %d otherwise since %s was written to %s, so %w; %w", e.Block, e.File, t.to.URL(), errDecidedAgain, errApart)
}

// bothComplete reports whether an entry has a file, and both it and the site's block are complete.
func bothComplete(e Entry, b model.Block) bool {
	return e.File != "" && e.State == model.Complete && b.State == model.Complete && b.Archive != nil
}

// checkSupersedes fails if a listed archive is intact, and has a decision or an event that the site's complete block lacks.
func (t *transfer) checkSupersedes(ctx context.Context, b model.Block, e Entry) error {
	if !bothComplete(e, b) || e.File == siteFile(b) || destroyed(b) {
		return nil
	}
	listed, err := t.readFile(ctx, e.File, t.readContents)
	if spoiled(err) {
		return nil
	} else if err != nil {
		return err
	}
	if sites, err := t.siteContents(ctx, b); err != nil || sites.covers(listed) {
		return err
	}
	return t.decidedAgain(e)
}

// checkSameDecisions gives the entry of a table that is about to be made its Decisions. It fails if the table would
// replace an intact one of other decisions, which it then lists again.
func (t *transfer) checkSameDecisions(ctx context.Context, b model.Block, e *Entry, earlier Entry) error {
	if b.State == model.Complete && b.Archive != nil && (earlier.Decisions != "" || t.ListsDecisions != nil && t.ListsDecisions()) {
		err := t.Reader.ReadSegment(ctx, archive.EventSource(b, *b.Archive), func(r *segment.Reader) error {
			c, err := t.readVerdicts(r)
			e.Decisions = digestOf(c)
			return err
		})
		if err != nil {
			return err
		}
	}
	if !bothComplete(earlier, b) || earlier.Saved == e.Saved && (earlier.Decisions == "" || earlier.Decisions == e.Decisions) {
		return nil
	}
	if err := t.verify(ctx, earlier); spoiled(err) || unreadable(err) {
		return nil
	} else if err != nil && !cold(err) {
		return err
	}
	t.tell(func() {
		t.changed = t.changed || t.entries[b.Block].File == ""
		t.entries[b.Block] = earlier
		delete(t.withdrawn, b.Block)
	})
	return t.decidedAgain(earlier)
}

// digestOf sums up which IDs have which decision. It is stored, so its input must never change.
func digestOf(c contents) string {
	hash := sha256.New()
	for _, reason := range slices.Sorted(maps.Keys(c.decided)) {
		for _, r := range c.decided[reason] {
			_, _ = fmt.Fprintln(hash, uint64(reason), r.First, r.End) // a hash takes everything
		}
	}
	return fmt.Sprintf("%.16x", hash.Sum(nil))
}
