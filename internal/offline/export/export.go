// Package export writes closed blocks as files for physicists, a file for each block or for
// several in a row. A file appears whole or not at all, and says which results it holds. So an export
// resumes by keeping the files that agree with the ledger, and replacing those that do not.
package export

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site/parts"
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
	Run    ids.Run   // 0: the newest
	Blocks ids.Range // block numbers
	Stream string    // see archive.Rows; raw files have only its whole events
	Line   string    // for Parked: unless empty, the line whose stage one the events must have passed
	Format Format
	Dir    string
	// Columns chooses a table's columns by patterns, as in path.Match. None means all.
	Columns []string
	// AlsoMenus are stored menus whose columns a table is to have besides those of the run's.
	AlsoMenus []string
	// Payloads is the boards whose bytes a table is to have.
	Payloads []int
	// FileBytes, unless 0, joins blocks into tables of about this size before compression.
	FileBytes int64
	// Follow waits for blocks to close, until the chosen ones or the run are done.
	Follow  bool
	Workers int // blocks at a time
	// Progress is called in one goroutine: once for each block that is open when
	// it is first seen, and once when its file is there.
	Progress func(File)
	// Notice is called once for each menu that may not mean what its author wrote, and for each outage. It may be nil.
	Notice func(string)
}

// File is the state of one block's export, or of several in one file.
type File struct {
	Run      ids.Run          `json:"run"`
	Block    uint64           `json:"block"`
	Blocks   uint64           `json:"blocks"` // from Block on
	State    model.BlockState `json:"state"`
	Path     string           `json:"file,omitempty"`       // none while the block is open, or destroyed
	More     []string         `json:"more_files,omitempty"` // raw files of the block's settings after the first
	Resumed  bool             `json:"resumed,omitempty"`    // the file was there already
	Events   uint64           `json:"events"`               // written now
	Bytes    int64            `json:"bytes"`
	Of       uint64           `json:"of"`                 // chosen blocks that the run has so far
	Failures Failures         `json:"failures,omitempty"` // on the events written now
}

// Result sums up an export. The sets hold block numbers.
type Result struct {
	Written, Resumed, Events uint64 // files written, blocks that were there already, events written
	Open, Damaged, Destroyed ids.Set
	Lacking                  ids.Set // the blocks, open or damaged, that have lost only some results
	Live                     bool    // the run may yet add chosen blocks
	Failures                 Failures
	// Outdated holds the blocks whose files were withdrawn or replaced, as out of date or damaged. SetAside lists the
	// paths to which those files were moved, if they have not yet been fully replaced.
	Outdated ids.Set
	SetAside []string
	// SummariesLeftOut names the streams whose summaries a user may have expected in the files.
	SummariesLeftOut []string
}

// Run exports the chosen blocks that are closed.
func Run(ctx context.Context, c Config) (_ Result, err error) {
	e := newExporter(c)
	defer e.close()
	if err = e.prepare(ctx); err == nil {
		err = e.exportAll(ctx)
	}
	if e.joined != nil {
		err = errors.Join(err, e.joined.discard())
	}
	err = errors.Join(err, e.removeReplaced())
	return e.result, err
}

func (e *exporter) exportAll(ctx context.Context) error {
	for {
		if err := e.unlessFollowing(e.pass(ctx)); err != nil {
			return err
		}
		if !e.Follow || !e.result.Live && len(e.result.Open) == 0 {
			if err := e.finishJoined(); err != nil {
				return err
			}
			// A late result may have changed a block while the others were being written.
			if outdated, err := e.review(ctx); !outdated && err == nil {
				return e.stillNarrow()
			} else if e.unlessFollowing(err) != nil {
				return err
			}
		}
		if !pace.Sleep(ctx, followPeriod) {
			return ctx.Err()
		}
	}
}

func newExporter(c Config) *exporter {
	return &exporter{
		Config: c, wanted: ids.Of(c.Blocks), result: Result{Failures: Failures{}}, menus: map[string]*indexedMenu{},
		largeBlocks: semaphore.NewWeighted(int64(largeBlocksAtOnce())),
		holdings:    holdings{files: map[uint64]*exported{}, revisions: map[uint64]revision{}},
	}
}

func (e *exporter) close() {
	if e.examiner != nil {
		_ = e.examiner.Close() // it holds no data to lose
	}
	if e.writer != nil {
		e.writer.Unlock()
	}
}

type exporter struct {
	Config
	holdings
	writer   destination.Writer // of the folder
	boards   int
	offsetNs int64
	wanted   ids.Set // the chosen blocks, and those that shared an outdated file with one
	done     ids.Set
	known    uint64 // wanted blocks that the run has so far
	parts    parts.Names
	result   Result
	waiting  bool                             // for the end of an outage
	flags    atomic.Pointer[model.BoardFlags] // the run's, at the last look
	releases sync.Map                         // for raw files: a *releaseFile for each release

	// These are for tables.
	forAnyMenu   bool // the columns were chosen for every run, so this one may lack some
	menus        map[string]*indexedMenu
	ordered      []*menu.Menu
	laidOut      uint64 // the blocks below this have their menus there
	menusLaidOut int
	columns      []column
	algorithms   []string        // that the columns need
	marks        bool            // some say which candidates fired
	ofSummaries  bool            // the stream keeps summaries under some of the menus
	payloads     parcel.Set      // the boards that have columns
	reading      atomic.Int64    // the number of blocks whose rows are being read
	examiner     *judge.Replayer // runs them
	joined       *table
	whyNarrow    error        // of the last file that was passed over
	moves        []model.Move // of the run, for a sample of parked events

	largeBlocks *semaphore.Weighted // held while a block is read in portions
}

func (e *exporter) prepare(ctx context.Context) error {
	switch {
	case e.Format != ROOT && e.Format != Parquet && e.Format != Raw:
		return fmt.Errorf("unknown format %q: choose root, parquet or raw", e.Format)
	case e.Format == Raw && (len(e.Columns)+len(e.AlsoMenus)+len(e.Payloads) > 0 || e.FileBytes > 0):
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
	e.Run, e.boards, e.parts, e.offsetNs = run.Number, detector.Boards, detector.Parts, run.OffsetNs
	e.flags.Store(&run.Flags)
	if len(e.Payloads) > 0 && slices.Max(e.Payloads) >= e.boards {
		return fmt.Errorf("run %d has no board %d: it has %d boards, numbered from 0", e.Run, slices.Max(e.Payloads), e.boards)
	}
	if !e.Follow || run.Ended {
		if err := archive.CheckBlocks(run, e.Blocks); err != nil {
			return err
		}
	}
	if !e.forAnyMenu { // for which it is no error that the run has had no menu with that stream
		if err := e.Reader.CheckStream(ctx, run, e.Stream); err != nil {
			return err
		}
	}
	if e.Stream == archive.ParkedSample {
		e.moves = run.Moves
	}
	if e.Format != Raw {
		if err := e.layOut(ctx, run); err != nil {
			return err
		}
	}
	if e.writer, err = destination.Folder(e.Dir).Lock(ctx); err != nil || e.Stream == archive.ParkedSample || e.Stream == archive.KeptEvents {
		return err
	}
	return e.resume(ctx, run)
}

// badBoards returns the boards that a block's record is to name as bad.
func (e *exporter) badBoards(b model.Block) parcel.Set { return e.flags.Load().BadIn(b.Block) }

// outcome is the result of exporting one block: its file, or its rows if they are still to be joined into a file.
type outcome struct {
	File
	block model.Block
	rows  *blockRows
}

// pass exports the chosen blocks that are closed by now.
func (e *exporter) pass(ctx context.Context) error {
	run, err := e.Reader.Run(ctx, e.Run)
	if err == nil && e.Format != Raw {
		err = e.layOut(ctx, run)
	}
	if err == nil {
		_, err = e.review(ctx)
	}
	if err != nil {
		return err
	}
	e.flags.Store(&run.Flags)
	e.result.SummariesLeftOut = slices.DeleteFunc(slices.Sorted(maps.Keys(run.Totals.StreamSummaries)), func(stream string) bool {
		return e.Stream != "" && (e.Stream != stream || e.Format != Raw)
	})
	e.result.Live = !run.Ended && e.Blocks.End > run.Blocks
	known, there := e.wanted.Within(ids.Range{End: run.Blocks}), e.there.Clone()
	due := known.Minus(e.done).Minus(e.narrow)
	e.known = known.Len()
	err = archive.Map(ctx, e.Reader, archive.Query{Run: e.Run, Blocks: due.Span()}, e.Workers, func(ctx context.Context, b model.Block) (*outcome, error) {
		if !due.Has(b.Block) {
			return nil, nil
		}
		return e.block(ctx, b, there.Has(b.Block))
	}, e.record)
	if err != nil && !errors.Is(err, errWait) {
		return err
	}
	return e.widen(ctx)
}

// unlessFollowing lets a following export outlast an outage of control or of the stores.
func (e *exporter) unlessFollowing(err error) error {
	waited := e.waiting
	if e.waiting = e.Follow && archive.Away(err); !e.waiting {
		return err
	}
	if e.result.Live = true; !waited && e.Notice != nil {
		e.Notice(err.Error() + "; waiting")
	}
	return nil
}

// errWait ends a pass at an open block, for which the file that is being joined must wait.
var errWait = errors.New("the next block is open")

func (e *exporter) record(o *outcome) error {
	if o == nil {
		return nil
	}
	r, block := &e.result, ids.One(o.Block)
	if o.State == model.Open {
		if r.noteLack(o.block); !r.Open.Has(o.Block) {
			r.Open.Add(block)
			o.Of = e.known
			e.Progress(o.File)
		}
		if e.Follow && e.FileBytes > 0 {
			return errWait
		}
		return nil
	}
	if e.noteDone(o.block); o.Resumed {
		o.Path = e.files[o.Block].paths[0]
	} else {
		e.noteRevision(o.block)
	}
	if o.rows != nil {
		return e.join(o.rows)
	}
	return e.report(o.File, false)
}

func (r *Result) noteLack(b model.Block) {
	if r.Lacking.Remove(ids.One(b.Block)); !destroyed(b) {
		r.Lacking.AddSet(archive.Destroyed(b))
	}
}

// noteDone adds a closed block to the result.
func (e *exporter) noteDone(b model.Block) {
	r, block := &e.result, ids.One(b.Block)
	r.Open.Remove(block)
	e.done.Add(block)
	r.Destroyed.Remove(block)
	r.Damaged.Remove(block)
	if r.noteLack(b); destroyed(b) {
		r.Destroyed.Add(block)
	} else if b.State == model.Damaged {
		r.Damaged.Add(block)
	}
}

// report adds a file to the result, and passes it to Progress.
func (e *exporter) report(f File, joined bool) error {
	if f.Of = e.known; f.Path != "" {
		info, err := os.Stat(f.Path)
		if err != nil {
			return err
		}
		if f.Bytes = info.Size(); f.Resumed {
			e.result.Resumed++
		} else {
			e.result.Written += 1 + uint64(len(f.More))
			e.hold(&exported{blocks: ids.Range{First: f.Block, End: f.Block + f.Blocks}, paths: append([]string{f.Path}, f.More...), joined: joined})
		}
	}
	e.result.Events += f.Events
	e.result.Failures.add(f.Failures)
	e.Progress(f)
	return nil
}

// block makes sure that a closed block's file is there, or reads the rows that are to be joined.
func (e *exporter) block(ctx context.Context, b model.Block, there bool) (*outcome, error) {
	o := &outcome{File: File{Run: b.Run, Block: b.Block, Blocks: 1, State: b.State, Resumed: there && b.State != model.Open}, block: b}
	if b.State == model.Open || destroyed(b) {
		return o, nil
	}
	if err := e.writeReleases(ctx, b); err != nil || there {
		return o, err
	}
	if o.Path = e.path(ids.One(b.Block)); e.Format == Raw {
		return o, e.writeRaw(ctx, b, &o.File)
	}
	if !e.hasMenusOf(b) {
		o.State = model.Open // it closed after the columns were laid out
		return o, nil
	}
	if e.FileBytes == 0 {
		return o, e.writeTable(ctx, b, &o.File)
	}
	var err error
	o.rows, err = e.rowsOf(ctx, b)
	return o, err
}

// destroyed reports whether no store has anything of a block. It gets no file, since an empty one would claim that nothing was saved.
func destroyed(b model.Block) bool { return b.Lacks() == model.LacksAll }
