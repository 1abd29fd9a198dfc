package export

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/menu"
)

// errEnough ends the reading of a sample.
var errEnough = errors.New("the sample is large enough")

// Parked writes one table of the first events, up to a limit, that wait for stage two in the
// chosen blocks. They are only a sample, which the next such export replaces.
func Parked(ctx context.Context, c Config, limit uint64) (File, error) {
	if c.Format == Raw || c.Stream != "" || c.Follow || c.FileBytes > 0 {
		return File{}, errors.New("parked events are in no stream yet, and go into one root or parquet file, as they are now")
	}
	c.Stream = archive.ParkedSample
	e := newExporter(c)
	defer e.close()
	if err := e.prepare(ctx); err != nil {
		return File{}, err
	}
	hasLine := func(m *menu.Menu) bool { return slices.Contains(m.LineNames(m.AllLines()), c.Line) }
	if c.Line != "" && !slices.ContainsFunc(e.ordered, hasLine) {
		return File{}, fmt.Errorf("no menu of run %d has a line %q", e.Run, c.Line)
	}
	t, err := e.beginTable()
	if err != nil {
		return File{}, err
	}
	var destroyed ids.Set
	read := func(ctx context.Context, b model.Block) (parkedBlock, error) { return e.parkedRows(ctx, b, limit) }
	err = archive.Map(ctx, e.Reader, archive.Query{Run: e.Run, Blocks: e.Blocks, Sources: true}, e.Workers, read, func(b parkedBlock) error {
		if destroyed.AddSet(b.destroyed); len(b.rows) == 0 {
			return nil
		}
		b.encode(e.columns, b.rows[:min(uint64(len(b.rows)), limit-t.events)])
		if err := t.add(b.blockRows); err != nil || t.events < limit {
			return err
		}
		return errEnough
	})
	if len(destroyed) > 0 && e.Notice != nil {
		e.Notice(fmt.Sprintf("some parked events or results of blocks %s are destroyed, so the sample leaves them out", archive.RangesText(destroyed)))
	}
	if err == nil && t.events == 0 && c.Line != "" {
		err = fmt.Errorf("run %d has no parked events of line %s in those blocks", e.Run, c.Line)
	}
	if err == nil && t.events == 0 {
		err = fmt.Errorf("run %d has no parked events in those blocks; `kestrel stage2 hold` keeps them waiting", e.Run)
	}
	if err != nil && !errors.Is(err, errEnough) {
		return File{}, errors.Join(err, t.discard())
	}
	f := File{Run: e.Run, Block: t.blocks[0].Block, Blocks: uint64(len(t.blocks)), State: model.Open, Events: t.events, Bytes: t.bytes, Failures: t.failures}
	f.Path = filepath.Join(e.Dir, fmt.Sprintf("parked-run%06d.%s", e.Run, e.Format))
	return f, t.finish(f.Path, []note{jsonNote(blocksNote, t.blocks)})
}

// parkedBlock is a block's rows before they are encoded, since the sample may need only the first of them.
type parkedBlock struct {
	*blockRows
	rows      []*row
	destroyed ids.Set // the block's number, if some of its events can no longer be read
}

func (e *exporter) parkedRows(ctx context.Context, b model.Block, limit uint64) (read parkedBlock, _ error) {
	if read.destroyed = archive.Destroyed(b); b.State != model.Open {
		return read, nil
	}
	contents, err := e.Reader.Read(ctx, b, archive.Stream(e.Stream).Passing(e.Line).First(limit))
	if err != nil {
		return read, err
	}
	var shares []archive.Share
	for _, share := range contents.Shares {
		for _, sheet := range model.AfterMoves([]parcel.Sheet{share.Sheet}, e.moves) { // the events get the constants that will decide them
			if m := e.menus[sheet.Menu]; m != nil { // or else it came into force after the columns were laid out
				shares = append(shares, archive.Share{Menu: m.Menu, Digest: parcel.Digest{Sheet: sheet}})
			}
		}
	}
	contents.Shares = shares
	if read.blockRows, read.rows, err = e.readRows(ctx, contents); err == nil {
		read.Summary, err = e.Reader.Summary(ctx, contents.Block, false)
		read.BadBoards = e.badBoards(contents.Block)
	}
	return read, err
}
