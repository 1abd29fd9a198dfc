// Package export writes closed blocks as files for physicists, one file for each
// block, or for each share of one. A file appears whole or not at all, and a closed block never changes,
// so an export resumes by skipping the files that are there.
package export

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/export/raw"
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
	// Follow waits for blocks to close, until the chosen ones or the run are done.
	Follow  bool
	Workers int // blocks at a time
	// Progress is called in one goroutine: once for each block that is open when
	// it is first seen, and once when its file is there.
	Progress func(File)
}

// File is the state of one block's export.
type File struct {
	Run     uint32         `json:"run"`
	Block   uint64         `json:"block"`
	State   api.BlockState `json:"state"`
	Path    string         `json:"file,omitempty"`       // none while the block is open, or destroyed
	More    []string       `json:"more_files,omitempty"` // for the block's shares after the first
	Resumed bool           `json:"resumed,omitempty"`    // the file was there already
	Events  uint64         `json:"events"`               // written now
	Bytes   int64          `json:"bytes"`
	Of      uint64         `json:"of"` // chosen blocks that the run has so far
}

// Result sums up an export. The sets hold block numbers.
type Result struct {
	Written, Resumed, Events uint64
	Open, Damaged, Destroyed ids.Set
	Live                     bool // the run may yet add chosen blocks
}

// Run exports the chosen blocks that are closed.
func Run(ctx context.Context, c Config) (Result, error) {
	e := exporter{Config: c}
	if err := e.prepare(ctx); err != nil {
		return Result{}, err
	}
	for {
		if err := e.pass(ctx); err != nil || !c.Follow || !e.result.Live && len(e.result.Open) == 0 {
			return e.result, err
		}
		if !pace.Sleep(ctx, followPeriod) {
			return e.result, ctx.Err()
		}
	}
}

type exporter struct {
	Config
	menus  menu.Cache
	done   ids.Set
	result Result
}

func (e *exporter) prepare(ctx context.Context) error {
	switch {
	case e.Format != ROOT && e.Format != Parquet && e.Format != Raw:
		return fmt.Errorf("unknown format %q: choose root, parquet or raw", e.Format)
	case e.Stream == archive.QuarantineStream && e.Format != Raw:
		return errors.New("quarantined events are incomplete, so they can be exported only as raw")
	}
	run, err := e.Reader.Run(ctx, e.Run)
	if err != nil {
		return err
	}
	e.Run = run.Number
	if !e.Follow || run.Ended {
		if err := archive.CheckBlocks(run, e.Blocks); err != nil {
			return err
		}
	}
	if err := e.Reader.CheckStream(ctx, run, e.Stream); err != nil {
		return err
	}
	return claimDir(e.Dir, run.Run)
}

// claimDir notes in dir when the run started. Every cluster numbers its runs
// from 1, so without this an export could take another's files for its own.
func claimDir(dir string, run api.Run) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	path := filepath.Join(dir, fmt.Sprintf(".run%06d.start", run.Number))
	start := run.Start.UTC().Format(time.RFC3339Nano) + "\n"
	noted, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return renameio.WriteFile(path, []byte(start), 0o644, renameio.WithTempDir(dir))
	}
	if err == nil && string(noted) != start {
		return fmt.Errorf("%s holds run %d of another cluster, according to %s: choose another folder", dir, run.Number, path)
	}
	return err
}

// pass exports the chosen blocks that are closed by now.
func (e *exporter) pass(ctx context.Context) error {
	run, err := e.Reader.Run(ctx, e.Run)
	if err != nil {
		return e.unlessFollowing(err)
	}
	e.result.Live = !run.Ended && e.Blocks.End > run.Blocks
	known := e.Blocks.Clip(ids.Range{End: run.Blocks})
	query := archive.Query{Run: e.Run, Blocks: e.done.Missing(known).Span()}
	return e.unlessFollowing(archive.Map(ctx, e.Reader, query, e.Workers, e.block, func(f File) error {
		f.Of = known.Len()
		e.record(f)
		return nil
	}))
}

// unlessFollowing lets a following export outlast an outage of control.
func (e *exporter) unlessFollowing(err error) error {
	if e.Follow && errors.Is(err, api.ErrUnavailable) {
		e.result.Live = true
		return nil
	}
	return err
}

func (e *exporter) record(f File) {
	r, block := &e.result, ids.One(f.Block)
	switch {
	case e.done.Has(f.Block), f.State == api.Open && r.Open.Has(f.Block):
		return
	case f.State == api.Open:
		r.Open.Add(block)
		e.Progress(f)
		return
	case f.Path == "":
		r.Destroyed.Add(block)
	case f.Resumed:
		r.Resumed += 1 + uint64(len(f.More))
	default:
		r.Written += 1 + uint64(len(f.More))
	}
	if f.State == api.Damaged && f.Path != "" {
		r.Damaged.Add(block)
	}
	r.Events += f.Events
	r.Open.Remove(block)
	e.done.Add(block)
	e.Progress(f)
}

// block makes sure that a closed block's file is there.
func (e *exporter) block(ctx context.Context, b api.Block) (File, error) {
	f := File{Run: b.Run, Block: b.Block, State: b.State}
	// A destroyed block returns if a store that was written off does, and an empty
	// file would then keep a resumed export from fetching it.
	if b.State == api.Open || len(b.Gone) > 0 && b.Gone.Covers(b.Range()) {
		return f, nil
	}
	name := fmt.Sprintf("run%06d-block%06d", b.Run, b.Block)
	if e.Stream != "" {
		name += "-" + e.Stream
	}
	f.Path = filepath.Join(e.Dir, name+"."+string(e.Format))
	for i := 1; i < len(b.Shares); i++ {
		f.More = append(f.More, filepath.Join(e.Dir, fmt.Sprintf("%s.%d.%s", name, i, e.Format)))
	}
	info, err := os.Stat(f.Path)
	if f.Resumed = err == nil; errors.Is(err, fs.ErrNotExist) {
		if f.Events, err = e.write(ctx, b, append([]string{f.Path}, f.More...)); err == nil {
			info, err = os.Stat(f.Path)
		}
	}
	if err == nil {
		f.Bytes = info.Size()
	}
	return f, err
}

// write makes a file of each share. The first comes last, since it stands for all when an export resumes.
func (e *exporter) write(ctx context.Context, b api.Block, paths []string) (events uint64, err error) {
	c, err := e.Reader.Read(ctx, b, b.Range())
	if err != nil {
		return 0, err
	}
	if len(c.Shares) != len(paths) {
		return 0, fmt.Errorf("the ledger records %d shares, and the stores have %d", len(paths), len(c.Shares))
	}
	for i, share := range slices.Backward(c.Shares) {
		written, err := e.writeShare(ctx, c, &share, paths[i])
		if err != nil {
			return 0, err
		}
		events += written
	}
	return events, nil
}

func (e *exporter) writeShare(ctx context.Context, c *archive.Contents, share *archive.Share, path string) (events uint64, err error) {
	want := share.InStream(e.Stream)
	front := raw.Front{
		Header: raw.Header{Summary: archive.Summarize(c.Block, share.Menu, api.ShareOf(&share.Sheet)), Stream: e.Stream, Boards: e.Reader.Boards()},
		Menu:   share.Menu.Text,
		Sheet:  share.Sheet.Restrict(want),
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(e.Dir), renameio.WithPermissions(0o644))
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, file.Cleanup()) }()
	if stored := e.Reader.Scan(ctx, c, want); e.Format == Raw {
		err = writeRaw(file.File, front, stored)
	} else {
		err = e.writeTable(file.File, front, stored)
	}
	if err != nil {
		return 0, err
	}
	return want.Len(), file.CloseAtomicallyReplace()
}

func writeRaw(file *os.File, front raw.Front, events parcel.Events) error {
	w := bufio.NewWriterSize(file, 1<<20)
	if err := raw.Write(w, front, events); err != nil {
		return err
	}
	return w.Flush()
}
