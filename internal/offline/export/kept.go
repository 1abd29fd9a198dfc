package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
)

// Kept writes the selected events of the chosen blocks' kept results (see archive.KeptView), in one file for each block
// that has any. The files' names begin with "kept-", so that no pattern for a run's ordinary files finds them. Each call
// writes all the files again.
func Kept(ctx context.Context, c Config) (files []File, _ error) {
	if c.Stream != "" || c.Follow || c.FileBytes > 0 {
		return nil, errors.New("the events of kept results are in no stream, and go into one file for each block, as they are now")
	}
	run, err := c.Reader.Run(ctx, c.Run)
	if err != nil {
		return nil, err
	}
	if err := archive.CheckBlocks(run, c.Blocks); err != nil {
		return nil, err
	}
	blocks, destroyed, err := readKept(ctx, c.Reader, archive.Query{Run: run.Number, Blocks: c.Blocks, Sources: true})
	if err != nil || len(blocks) == 0 {
		return nil, cmp.Or(err, archive.DestroyedError(destroyed))
	}
	c.Run, c.Stream = run.Number, archive.KeptEvents
	for _, contents := range blocks {
		for _, share := range contents.Shares {
			if c.Format != Raw { // a kept result may have been judged under a menu that no block has
				c.AlsoMenus = append(c.AlsoMenus, share.Sheet.Menu)
			}
		}
	}
	e := newExporter(c)
	defer e.close()
	if err := e.prepare(ctx); err != nil {
		return nil, err
	}
	for _, contents := range blocks {
		f, err := e.writeKept(ctx, contents)
		if err != nil {
			return files, fmt.Errorf("run %d, block %d: %w", f.Run, f.Block, err)
		}
		files = append(files, f)
	}
	return files, archive.DestroyedError(destroyed)
}

// readKept returns the verdicts of the kept results that selected events, for each of the chosen blocks that has any.
// It also names the blocks that have lost kept results.
func readKept(ctx context.Context, r *archive.Reader, q archive.Query) (blocks []*archive.Contents, destroyed ids.Set, err error) {
	read := func(ctx context.Context, b model.Block) (*archive.Contents, error) {
		if len(b.Kept) == 0 && !b.KeptDestroyed {
			return nil, nil
		}
		view, err := r.KeptView(ctx, b)
		if err != nil {
			return nil, err
		}
		return r.Read(ctx, view, archive.Stream(archive.KeptEvents))
	}
	err = archive.Map(ctx, r, q, archive.BlocksAtOnce(), read, func(contents *archive.Contents) error {
		if contents == nil {
			return nil
		}
		if destroyed.AddSet(archive.Destroyed(contents.Block)); len(contents.Shares[0].IDs) > 0 {
			blocks = append(blocks, contents)
		}
		return nil
	})
	return blocks, destroyed, err
}

func (e *exporter) writeKept(ctx context.Context, contents *archive.Contents) (File, error) {
	view := contents.Block
	f := File{Run: view.Run, Block: view.Block, Blocks: 1, State: view.State}
	f.Path = filepath.Join(e.Dir, fmt.Sprintf("kept-run%06d-block%06d.%s", view.Run, view.Block, e.Format))
	if e.Format == Raw {
		err := e.writeRaw(ctx, view, &f)
		return f, err
	}
	err := e.writeTable(ctx, view, &f)
	return f, err
}
