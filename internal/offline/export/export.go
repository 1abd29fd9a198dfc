// Package export writes closed blocks as files for physicists, a file for each block or for
// several in a row. A file appears whole or not at all, and a closed block never changes,
// so an export resumes by skipping the files that are there.
package export

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/util/pace"
)

// Format is a kind of file, and its extension.
type Format string

// The formats.
const (
	ROOT    Format = "root"
	Parquet Format = "parquet"
	Raw     Format = "raw"
)

// followPeriod is how often a following export asks for new blocks.
const followPeriod = 500 * time.Millisecond

// Config says what to export, and where to.
type Config struct {
	Reader *archive.Reader
	Run    uint32    // 0: the newest
	Blocks ids.Range // block numbers
	Stream string    // see archive.Share.InStream
	Format Format
	Dir    string
	// Columns chooses a table's columns by patterns, as in path.Match. None means all.
	Columns []string
	// AlsoMenus are stored menus whose columns a table is to have besides those of the run's.
	AlsoMenus []string
	// FileBytes, unless 0, joins blocks into tables of about this size before compression.
	FileBytes int64
	// Follow waits for blocks to close, until the chosen ones or the run are done.
	Follow  bool
	Workers int // blocks at a time
	// Progress is called in one goroutine: once for each block that is open when
	// it is first seen, and once when its file is there.
	Progress func(File)
}

// File is the state of one block's export, or of several in one file.
type File struct {
	Run     uint32         `json:"run"`
	Block   uint64         `json:"block"`
	Blocks  uint64         `json:"blocks"` // from Block on
	State   api.BlockState `json:"state"`
	Path    string         `json:"file,omitempty"`       // none while the block is open, or destroyed
	More    []string       `json:"more_files,omitempty"` // raw files of the block's settings after the first
	Resumed bool           `json:"resumed,omitempty"`    // the file was there already
	Events  uint64         `json:"events"`               // written now
	Bytes   int64          `json:"bytes"`
	Of      uint64         `json:"of"` // chosen blocks that the run has so far
}

// Result sums up an export. The sets hold block numbers.
type Result struct {
	Written, Resumed, Events uint64 // files written, blocks that were there already, events written
	Open, Damaged, Destroyed ids.Set
	Live                     bool // the run may yet add chosen blocks
}

// Run exports the chosen blocks that are closed.
func Run(ctx context.Context, c Config) (_ Result, err error) {
	e := exporter{Config: c, menus: map[string]*indexedMenu{}, found: map[uint64]string{}}
	if err := e.prepare(ctx); err != nil {
		return Result{}, err
	}
	defer func() {
		if e.joined != nil {
			err = errors.Join(err, e.joined.discard())
		}
	}()
	for {
		if err := e.unlessFollowing(e.pass(ctx)); err != nil {
			return e.result, err
		}
		if !c.Follow || !e.result.Live && len(e.result.Open) == 0 {
			err := e.finishJoined()
			return e.result, err
		}
		if !pace.Sleep(ctx, followPeriod) {
			return e.result, ctx.Err()
		}
	}
}

type exporter struct {
	Config
	boards int
	found  map[uint64]string // files of an earlier export, by block
	done   ids.Set
	known  uint64 // chosen blocks that the run has so far
	result Result

	// These are for tables.
	menus      map[string]*indexedMenu
	ordered    []*menu.Menu
	laidOut    uint64 // the blocks below this have their menus there
	columns    []column
	algorithms []string // that the columns need
	marks      bool     // some say which candidates fired
	joined     *table
}

func (e *exporter) prepare(ctx context.Context) error {
	switch {
	case e.Format != ROOT && e.Format != Parquet && e.Format != Raw:
		return fmt.Errorf("unknown format %q: choose root, parquet or raw", e.Format)
	case e.Format == Raw && (len(e.Columns)+len(e.AlsoMenus) > 0 || e.FileBytes > 0):
		return errors.New("a raw file is one block's bytes: only root and parquet have columns, and can be joined")
	}
	run, err := e.Reader.Run(ctx, e.Run)
	if err != nil {
		return err
	}
	detector, err := e.Reader.Detector(ctx, run.Number)
	if err != nil {
		return err
	}
	e.Run, e.boards = run.Number, detector.Boards
	if !e.Follow || run.Ended {
		if err := archive.CheckBlocks(run, e.Blocks); err != nil {
			return err
		}
	}
	if err := e.Reader.CheckStream(ctx, run, e.Stream); err != nil {
		return err
	}
	if e.Format != Raw {
		if err := e.layOut(ctx, run); err != nil {
			return err
		}
	}
	if e.Stream == archive.ParkedSample {
		return os.MkdirAll(e.Dir, 0o755)
	}
	if err := e.claimDir(run.Run); err != nil {
		return err
	}
	return e.findFiles(run.Blocks)
}

// outcome is a block's file, or its rows if they have yet to be joined.
type outcome struct {
	File
	rows *blockRows
}

// pass exports the chosen blocks that are closed by now.
func (e *exporter) pass(ctx context.Context) error {
	run, err := e.Reader.Run(ctx, e.Run)
	if err == nil && e.Format != Raw {
		err = e.layOut(ctx, run)
	}
	if err != nil {
		return err
	}
	e.result.Live = !run.Ended && e.Blocks.End > run.Blocks
	known, done := e.Blocks.Clip(ids.Range{End: run.Blocks}), e.done.Clone()
	query := archive.Query{Run: e.Run, Blocks: done.Missing(known).Span()}
	e.known = known.Len()
	err = archive.Map(ctx, e.Reader, query, e.Workers, func(ctx context.Context, b api.Block) (*outcome, error) {
		if done.Has(b.Block) {
			return nil, nil
		}
		return e.block(ctx, b)
	}, e.record)
	if errors.Is(err, errWait) {
		return nil
	}
	return err
}

// unlessFollowing lets a following export outlast an outage of control.
func (e *exporter) unlessFollowing(err error) error {
	if e.Follow && errors.Is(err, api.ErrUnavailable) {
		e.result.Live = true
		return nil
	}
	return err
}

// errWait ends a pass at a block that the file being joined must wait for.
var errWait = errors.New("the next block is open")

func (e *exporter) record(o *outcome) error {
	if o == nil {
		return nil
	}
	r, block := &e.result, ids.One(o.Block)
	if o.State == api.Open {
		if !r.Open.Has(o.Block) {
			r.Open.Add(block)
			o.Of = e.known
			e.Progress(o.File)
		}
		if e.Follow && e.FileBytes > 0 {
			return errWait
		}
		return nil
	}
	r.Open.Remove(block)
	e.done.Add(block)
	if o.Path == "" {
		r.Destroyed.Add(block)
	} else if o.State == api.Damaged {
		r.Damaged.Add(block)
	}
	if o.rows != nil {
		return e.join(o.rows)
	}
	return e.report(o.File)
}

// report counts a file, and tells of it.
func (e *exporter) report(f File) error {
	if f.Of = e.known; f.Path != "" {
		info, err := os.Stat(f.Path)
		if err != nil {
			return err
		}
		if f.Bytes = info.Size(); f.Resumed {
			e.result.Resumed++
		} else {
			e.result.Written += 1 + uint64(len(f.More))
		}
	}
	e.result.Events += f.Events
	e.Progress(f)
	return nil
}

// block makes sure that a closed block's file is there, or reads the rows that are to be joined.
func (e *exporter) block(ctx context.Context, b api.Block) (*outcome, error) {
	o := &outcome{File: File{Run: b.Run, Block: b.Block, Blocks: 1, State: b.State}}
	// A destroyed block returns if a store that was written off does, and an empty
	// file would then keep a resumed export from fetching it.
	if b.State == api.Open || len(b.Gone) > 0 && b.Gone.Covers(b.Range()) {
		return o, nil
	}
	if o.Path, o.Resumed = e.found[b.Block]; o.Resumed {
		return o, nil
	}
	if o.Path = e.path(ids.One(b.Block)); e.Format == Raw {
		return o, e.writeRaw(ctx, b, &o.File)
	}
	if slices.ContainsFunc(b.EveryShare(), func(s api.Share) bool { return e.menus[s.Menu] == nil }) {
		o.State = api.Open // it closed after the columns were laid out
		return o, nil
	}
	contents, err := e.Reader.Read(ctx, b, b.Range())
	if err != nil {
		return o, err
	}
	rows, err := e.readRows(ctx, contents)
	if err != nil || e.FileBytes > 0 {
		o.rows = rows
		return o, err
	}
	o.Events = uint64(len(rows.rows))
	return o, e.writeTable(rows, o.Path)
}
