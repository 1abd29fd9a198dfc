package transfer

// A transfer can write each block as a table that other programs read, in place of the block's archive. A block's table
// always has the same name, and a new revision replaces it in one step. So a reader never finds an event twice.

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
)

// TableMaker writes a block's table to a local file. *export.Maker is one.
type TableMaker interface {
	SetFlags(model.BoardFlags)
	Write(context.Context, model.Block) (export.File, error)
}

// placeTable is like place, for a block's table.
func (t *transfer) placeTable(ctx context.Context, b model.Block) (o outcome, err error) {
	o.block, o.Entry = b, manifest.EntryOf(b)
	if b.State == model.Open {
		return o, nil
	}
	if t.mending {
		if err := t.mendEntry(ctx, b); err != nil {
			return o, err
		}
	}
	earlier := t.lastListed(b.Block)
	current := t.listed(b.Block).File != "" && earlier.Revision == o.Revision && earlier.State == o.State && earlier.Saved == o.Saved && earlier.Summaries == o.Summaries
	if earlier.File != "" && (current || manifest.ArchiveLost(b) || outlives(earlier, b)) {
		switch err := t.verifyAgain(ctx, b, earlier); {
		case err == nil:
			o.Entry, o.Resumed = earlier, true
			return o, nil
		case verify.Spoiled(err) || verify.Unreadable(err):
			if err := t.noteFailedCheck(ctx, b, earlier, err); err != nil {
				return o, err
			}
		case !verify.Cold(err):
			return o, err
		}
	}
	if o.Destroyed = manifest.ArchiveLost(b) || b.Lacks() == model.LacksAll; o.Destroyed {
		return o, nil
	}
	if err := t.checkSameDecisions(ctx, b, &o.Entry, t.lastListed(b.Block)); err != nil {
		return o, err
	}
	t.unlist(b.Block) // its file is about to change
	if err := t.writeTable(ctx, b, &o.Entry); err != nil {
		return o, err
	}
	return o, t.folder.ReadBack(ctx, o.Entry)
}

// withdrawOutdatedTables has the tables made again if the earlier manifest names another recipe. If it names none, only the
// tables that are on record are known to have the present columns. The files stay until they are replaced.
func (t *transfer) withdrawOutdatedTables(recipe string) {
	if !t.Tables || t.Supervisor == nil || recipe != "" && recipe == t.Recipe {
		return
	}
	for block, e := range t.entries {
		if e.File != "" && (recipe != "" || !t.Supervisor.OnRecord(block)) && !t.lost.Has(block) { // a lost one has just been made again
			e.Record = nil
			t.withdrawn[block] = e
			t.settled.Remove(ids.One(block))
			delete(t.entries, block)
			delete(t.visited, block)
		}
	}
}

// writeTable makes a block's table, puts it at the destination, and describes the file in the block's entry.
func (t *transfer) writeTable(ctx context.Context, b model.Block, e *manifest.Entry) error {
	return t.makeTable(ctx, b, e, func(table io.ReaderAt) error {
		return t.writer.Put(ctx, e.File, func(w io.Writer) error {
			_, err := io.Copy(w, io.NewSectionReader(table, 0, e.Bytes))
			return err
		})
	})
}

// makeTable makes a block's table in a local file, describes it in the block's entry, and lends it to use.
func (t *transfer) makeTable(ctx context.Context, b model.Block, e *manifest.Entry, use func(io.ReaderAt) error) error {
	t.tell(func() { t.Maker.SetFlags(t.run.Flags) })
	table, err := t.Maker.Write(ctx, b)
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(table.Path) }() // the owner of the Maker removes its folder in the end
	file, err := os.Open(table.Path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // only read
	hash := sha256.New()
	if e.Bytes, err = io.Copy(hash, file); err != nil {
		return err
	}
	e.File, e.SHA256, e.Rows = filepath.Base(table.Path), hex.EncodeToString(hash.Sum(nil)), &table.Events
	return use(file)
}

// mendEntry replaces a block's entry from a damaged manifest, if the table that the site would make is the listed one. Nothing
// else in the entry can be trusted. So if the tables differ, and the entry has other decisions, it fails without a verdict.
func (t *transfer) mendEntry(ctx context.Context, b model.Block) error {
	listed, fresh := t.listed(b.Block), manifest.EntryOf(b)
	if listed.File == "" || b.Lacks() != model.LacksNothing {
		return nil
	}
	if err := t.digest(ctx, b, &fresh); err != nil {
		return err
	} else if err := t.makeTable(ctx, b, &fresh, func(io.ReaderAt) error { return nil }); err != nil {
		return err
	}
	if fresh.SHA256 == listed.SHA256 {
		t.tell(func() { t.entries[b.Block] = fresh })
		return nil
	} else if !decidedApart(listed, fresh, b) {
		return nil
	}
	if err := t.folder.ReadBack(ctx, listed); verify.Spoiled(err) || verify.Unreadable(err) {
		return nil
	} else if err != nil && !verify.Cold(err) {
		return err
	}
	return fmt.Errorf("%s is not the table that the site would now make of block %d, and a damaged manifest cannot show whether their decisions are the same, so %w",
		listed.File, b.Block, verify.ErrDecidedAgain)
}

// digest gives the entry of a complete block's table its Decisions.
func (t *transfer) digest(ctx context.Context, b model.Block, e *manifest.Entry) error {
	if b.State != model.Complete || b.Archive == nil {
		return nil
	}
	return t.Reader.ReadSegment(ctx, archive.EventSource(b, *b.Archive), func(r *segment.Reader) error {
		c, err := t.folder.Verdicts(r)
		e.Decisions = c.Digest()
		return err
	})
}

// decidedApart reports whether an earlier entry of a complete block has other decisions than e.
func decidedApart(earlier, e manifest.Entry, b model.Block) bool {
	return verify.BothComplete(earlier, b) && (earlier.Saved != e.Saved || earlier.Summaries != e.Summaries || earlier.Decisions != "" && earlier.Decisions != e.Decisions)
}

// checkSameDecisions gives the entry of a table that is about to be made its Decisions. It fails if the table would
// replace an intact one of other decisions, which it then lists again.
func (t *transfer) checkSameDecisions(ctx context.Context, b model.Block, e *manifest.Entry, earlier manifest.Entry) error {
	if err := t.digest(ctx, b, e); err != nil || !decidedApart(earlier, *e, b) {
		return err
	}
	if err := t.folder.ReadBack(ctx, earlier); verify.Spoiled(err) || verify.Unreadable(err) {
		return nil
	} else if err != nil && !verify.Cold(err) {
		return err
	}
	t.tell(func() {
		t.changed = t.changed || t.entries[b.Block].File == ""
		t.entries[b.Block] = earlier
		delete(t.withdrawn, b.Block)
	})
	return t.folder.DecidedAgain(earlier)
}
