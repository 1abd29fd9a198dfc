package transfer

// A transfer can write each block as a table that other programs read, in place of the block's archive. A block's table
// always has the same name, and a new revision replaces it in one step. So a reader never finds an event twice.

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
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
	Write(context.Context, model.Block) (export.File, error)
}

// placeTable is like place, for a block's table.
func (t *transfer) placeTable(ctx context.Context, b model.Block) (o outcome, err error) {
	o.block, o.Entry = b, manifest.EntryOf(b)
	if b.State == model.Open {
		return o, nil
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

// withdrawUnrecordedTables has the tables made again that are not on record, since they may have the columns of an earlier
// policy. Their files stay until they are replaced.
func (t *transfer) withdrawUnrecordedTables(s Supervisor) {
	for block, e := range t.entries {
		if t.Tables && e.File != "" && !s.OnRecord(block) && !t.lost.Has(block) { // a lost one has just been made again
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
	return t.writer.Put(ctx, e.File, func(w io.Writer) error {
		_, err := io.Copy(w, io.NewSectionReader(file, 0, e.Bytes))
		return err
	})
}

// checkSameDecisions gives the entry of a table that is about to be made its Decisions. It fails if the table would
// replace an intact one of other decisions, which it then lists again.
func (t *transfer) checkSameDecisions(ctx context.Context, b model.Block, e *manifest.Entry, earlier manifest.Entry) error {
	if b.State == model.Complete && b.Archive != nil {
		err := t.Reader.ReadSegment(ctx, archive.EventSource(b, *b.Archive), func(r *segment.Reader) error {
			c, err := t.folder.Verdicts(r)
			e.Decisions = c.Digest()
			return err
		})
		if err != nil {
			return err
		}
	}
	if !verify.BothComplete(earlier, b) || earlier.Saved == e.Saved && earlier.Summaries == e.Summaries && (earlier.Decisions == "" || earlier.Decisions == e.Decisions) {
		return nil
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
