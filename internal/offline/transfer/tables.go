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
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/proto/model"
)

// tablesFormat is the format of the manifest in a folder of tables.
const tablesFormat = "kestrel-tables"

// TableMaker writes a block's table to a local file. *export.Maker is one.
type TableMaker interface {
	Write(context.Context, model.Block) (export.File, error)
}

// format is that of the manifests which this transfer reads and writes.
func (t *transfer) format() string {
	if t.Tables {
		return tablesFormat
	}
	return manifestFormat
}

// placeTable is like place, for a block's table.
func (t *transfer) placeTable(ctx context.Context, b model.Block) (o outcome, err error) {
	o.block, o.Entry = b, entryOf(b)
	if b.State == model.Open {
		return o, nil
	}
	earlier := t.lastListed(b.Block)
	current := t.listed(b.Block).File != "" && earlier.Revision == o.Revision && earlier.State == o.State && earlier.Saved == o.Saved
	if earlier.File != "" && (current || destroyed(b) || earlier.outlives(b)) {
		switch err := t.verifyAgain(ctx, b, earlier); {
		case err == nil:
			o.Entry, o.Resumed = earlier, true
			return o, nil
		case spoiled(err) || unreadable(err):
			t.noteLoss(ctx, b.Block)
		case !cold(err):
			return o, err
		}
	}
	if o.Destroyed = destroyed(b) || b.Lacks() == model.LacksAll; o.Destroyed {
		return o, nil
	}
	if err := t.checkSameDecisions(ctx, b, &o.Entry, t.lastListed(b.Block)); err != nil {
		return o, err
	}
	t.unlist(b.Block) // its file is about to change
	if err := t.writeTable(ctx, b, &o.Entry); err != nil {
		return o, err
	}
	return o, t.verify(ctx, o.Entry)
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
func (t *transfer) writeTable(ctx context.Context, b model.Block, e *Entry) error {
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
