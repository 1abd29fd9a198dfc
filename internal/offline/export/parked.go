package export

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/api"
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
	e := exporter{Config: c, menus: map[string]*indexedMenu{}}
	if err := e.prepare(ctx); err != nil {
		return File{}, err
	}
	t, err := newTable(e.Dir, e.Format, e.columns)
	if err != nil {
		return File{}, err
	}
	err = archive.Map(ctx, e.Reader, archive.Query{Run: e.Run, Blocks: e.Blocks, Sources: true}, e.Workers, e.parkedRows, func(b *blockRows) error {
		if b == nil || len(b.rows) == 0 {
			return nil
		}
		b.rows = b.rows[:min(uint64(len(b.rows)), limit-t.events)]
		if err := t.add(b); err != nil || t.events < limit {
			return err
		}
		return errEnough
	})
	if err == nil && t.events == 0 {
		err = fmt.Errorf("run %d has no parked events in those blocks; `kestrel stage2 hold` keeps them waiting", e.Run)
	}
	if err != nil && !errors.Is(err, errEnough) {
		return File{}, errors.Join(err, t.discard())
	}
	f := File{Run: e.Run, Block: t.blocks[0].Block, Blocks: uint64(len(t.blocks)), State: api.Open, Events: t.events, Bytes: t.bytes}
	f.Path = filepath.Join(e.Dir, fmt.Sprintf("parked-run%06d.%s", e.Run, e.Format))
	return f, t.finish(f.Path, []note{jsonNote("kestrel_blocks", t.blocks)})
}

func (e *exporter) parkedRows(ctx context.Context, b api.Block) (*blockRows, error) {
	if b.State != api.Open {
		return nil, nil
	}
	contents, err := e.Reader.Read(ctx, b, b.Range())
	if err != nil {
		return nil, err
	}
	// Leave out menus that came into force after the columns were laid out, or that the backlog has moved to.
	contents.Shares = slices.DeleteFunc(contents.Shares, func(s archive.Share) bool { return e.menus[s.Sheet.Menu] == nil })
	return e.readRows(ctx, contents)
}
