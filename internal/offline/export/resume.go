package export

// A damaged block can change: a late result may fill some of its dead time, or its archive may be destroyed.
// Every such change shows in the block's revision number or its counts, which its file records. So a file is current exactly if it is intact and
// has the ledger's number and counts. Any other is moved aside before its blocks are written again, so that no event is ever in the
// folder twice. It is deleted only once they have been, and with no less, since it may be the last copy of some events.

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/export/raw"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/durable"
)

// holdings describes the files that the folder has of the run. The sets and keys are block numbers.
type holdings struct {
	files        map[uint64]*exported
	there        ids.Set             // the blocks of those files
	revisions    map[uint64]revision // of the blocks as they were exported
	unsettled    ids.Set             // exported blocks of which the ledger may have another revision
	lacking      ids.Set             // blocks of which the stores have lost some results
	narrow       ids.Set             // blocks whose files are current, but lack columns
	passedOver   ids.Set             // those of them that could not be written again
	aside        []*exported
	runRevisions uint64 // model.RunInfo.Revisions at the last review
	strangers    bool   // the files may be another cluster's
}

// revision identifies the results of a closed block.
type revision struct {
	number         uint32
	text           string
	decided, saved uint64
}

// revisionOf takes the counts of each of a block's settings. It adds up those of settings that differ only in stage two's
// payloads, since a table's record counts stage one's rejections under one of those, and the ledger's does not.
func revisionOf(number uint32, state model.BlockState, shares []model.Share) revision {
	r := revision{number: number}
	var parts []string
	counts := map[parcel.Setting][4]uint64{}
	for _, s := range shares {
		r.decided, r.saved = r.decided+s.Counts.Rejected+s.Counts.Saved, r.saved+s.Counts.Saved
		parked := s.Setting
		if parked.Menu = conditions.AsParked(s.Menu); parked != s.Setting {
			parts = append(parts, fmt.Sprintf("%#v", s.Setting))
		}
		sum := counts[parked]
		counts[parked] = [4]uint64{sum[0] + s.Counts.Rejected, sum[1] + s.Counts.Saved, sum[2] + s.Counts.Incomplete, sum[3] + s.Counts.Debug}
	}
	for setting, sum := range counts {
		parts = append(parts, fmt.Sprintf("%#v %v", setting, sum))
	}
	slices.Sort(parts)
	r.text = fmt.Sprint(state, parts)
	return r
}

func currentRevision(b model.Block) revision { return revisionOf(b.Revision, b.State, b.EveryShare()) }

// recordedRevision is the revision of a block that a file describes with a summary of each setting.
func recordedRevision(summaries ...archive.Summary) revision {
	var shares []model.Share
	for _, s := range summaries {
		if len(s.Shares) > 0 {
			return recordedRevision(s.Shares...)
		}
		shares = append(shares, model.Share{
			Setting: s.Setting(),
			Counts:  parcel.Counts{Rejected: s.Rejected, Saved: s.Saved, Incomplete: s.Incomplete, Debug: s.Debug},
		})
	}
	return revisionOf(summaries[0].Revision, summaries[0].State, shares)
}

// noteRevision records the state in which a block is being exported.
func (h *holdings) noteRevision(b model.Block) {
	h.revisions[b.Block] = currentRevision(b)
	h.noteState(b)
}

func (h *holdings) noteState(b model.Block) {
	block := ids.One(b.Block)
	h.unsettled.Remove(block)
	h.lacking.Remove(block)
	if !b.Freeable() && !b.Range().Empty() {
		h.unsettled.Add(block)
	}
	if b.Lacks() != model.LacksNothing {
		h.lacking.Add(block)
	}
}

func (h *holdings) hold(f *exported) {
	h.there.Add(f.blocks)
	for block := f.blocks.First; block < f.blocks.End; block++ {
		h.files[block] = f
	}
}

// resume takes up the files that earlier exports left of the chosen blocks.
func (e *exporter) resume(ctx context.Context, run model.RunInfo) error {
	claims := e.claims(run.Run)
	unclaimed, err := e.checkClaims(claims)
	if err != nil {
		return err
	}
	files, err := e.findFiles(ctx, run)
	if err != nil {
		return err
	}
	files = e.concerning(files, run.Blocks)
	recorded, err := e.readRevisions(ctx, files)
	if err != nil {
		return err
	}
	// With no claim, nothing says that a file which differs from the ledger is this cluster's to replace.
	e.strangers = slices.Contains(unclaimed, claims[0])
	var outdated []*exported
	for i, f := range files {
		if f.aside || f.narrow && (e.strangers || len(f.paths) > 1) || uint64(len(recorded[i])) != f.blocks.Len() ||
			f.blocks.End > run.Blocks && !e.Reader.OfCopy || e.there.Overlaps(f.blocks) {
			f.had, outdated = recorded[i], append(outdated, f)
			continue
		}
		e.hold(f)
		if e.unsettled.Add(f.blocks); f.narrow {
			e.markNarrow(ids.Of(f.blocks))
		}
		for n, revision := range recorded[i] {
			e.revisions[f.blocks.First+uint64(n)] = revision
		}
	}
	for _, f := range outdated {
		if err := e.setAside(f); err != nil {
			return err
		}
	}
	if _, err := e.review(ctx); err != nil {
		return err
	}
	e.strangers = false
	return e.writeClaims(ctx, unclaimed)
}

// concerning keeps the files with a chosen block, and those that share a block with such a file.
func (e *exporter) concerning(files []*exported, blocks uint64) []*exported {
	reach := e.wanted.Within(ids.Range{End: blocks})
	for before := uint64(0); reach.Len() > before; {
		before = reach.Len()
		for _, f := range files {
			if reach.Overlaps(f.blocks) {
				reach.Add(f.blocks.Clip(ids.Range{End: blocks}))
			}
		}
	}
	return slices.DeleteFunc(files, func(f *exported) bool { return !reach.Overlaps(f.blocks) })
}

// readRevisions returns the revisions of each file's blocks. It returns none for a file that is damaged.
func (e *exporter) readRevisions(ctx context.Context, files []*exported) ([][]revision, error) {
	sums, err := readChecksums(e.Dir)
	if err != nil {
		return nil, err
	}
	all := make([][]revision, len(files))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(e.Workers, 1))
	for i, f := range files {
		group.Go(func() error {
			var summaries []archive.Summary
			for _, path := range f.paths {
				if ctx.Err() != nil {
					return ctx.Err()
				}
				file, err := os.Open(path)
				if err != nil {
					return err
				}
				var some []archive.Summary
				if sums.admit(file) {
					some = e.readSummaries(file, f)
				}
				if summaries = append(summaries, some...); file.Close() != nil || len(some) == 0 {
					return nil
				}
			}
			if !f.joined {
				all[i] = []revision{recordedRevision(summaries...)}
				return nil
			}
			for _, s := range summaries {
				all[i] = append(all[i], recordedRevision(s))
			}
			return nil
		})
	}
	return all, group.Wait()
}

// readSummaries returns what a file says of its blocks, or nothing if it is damaged, and notes whether it lacks columns.
// It checks all of a raw file, and of a table the parts that are written last.
func (e *exporter) readSummaries(file *os.File, f *exported) (summaries []archive.Summary) {
	defer func() {
		if recover() != nil { // groot panics on some damaged files
			summaries = nil
		}
	}()
	if e.Format == Raw {
		r, err := raw.NewReader(bufio.NewReaderSize(file, 1<<20))
		if err != nil || r.Events(func(parcel.Stored) error { return nil }) != nil {
			return nil
		}
		return []archive.Summary{r.Header.Summary}
	}
	read, note := readParquetFile, blockNote
	if e.Format == ROOT {
		read = readROOTFile
	}
	if f.joined {
		note = blocksNote
	}
	names, text, err := read(file, note)
	if !f.joined {
		text = "[" + text + "]"
	}
	slices.Sort(names)
	lacks := func(c column) bool {
		_, found := slices.BinarySearch(names, c.name)
		return !found
	}
	if err != nil || json.Unmarshal([]byte(text), &summaries) != nil {
		return nil
	}
	f.narrow = f.narrow || slices.ContainsFunc(e.columns, lacks)
	return summaries
}

// review sets aside the files that the ledger has outdated, and reports whether any block must be exported again.
func (e *exporter) review(ctx context.Context) (outdated bool, err error) {
	run, err := e.Reader.Run(ctx, e.Run)
	if err != nil {
		return false, err
	}
	if run.Revisions != e.runRevisions { // this spares a following export from asking about every damaged block in every pass
		e.runRevisions = run.Revisions
		e.unsettled.AddSet(e.there)
		e.unsettled.AddSet(e.done)
	}
	for _, blocks := range e.unsettled.Clone() {
		err := e.Reader.EachBlock(ctx, archive.Query{Run: e.Run, Blocks: blocks}, func(b model.Block) error {
			f := e.files[b.Block]
			switch {
			case b.Lacks() != model.LacksNothing && e.narrow.Has(b.Block): // a wider file may lack events that this one has
				outdated = true
				return e.outdate(f)
			case destroyed(b) || currentRevision(b) == e.revisions[b.Block]: // the file of a destroyed block is all that is left of it
				e.noteState(b)
			case b.State == model.Open && e.Reader.OfCopy:
			case f != nil && e.Reader.OfCopy && b.Revision < e.revisions[b.Block].number:
				return fmt.Errorf("%s is of revision %d of block %d, and the transferred run has only revision %d: transfer the run again, or choose another folder",
					f.paths[0], e.revisions[b.Block].number, b.Block, b.Revision)
			case f != nil:
				outdated = true
				return e.outdate(f)
			case e.result.Destroyed.Has(b.Block): // it has returned
				outdated = true
				e.result.Destroyed.Remove(ids.One(b.Block))
				e.done.Remove(ids.One(b.Block))
			}
			return nil
		})
		if err != nil {
			return outdated, err
		}
	}
	return outdated, nil
}

// outdate gives up a file that was held as current.
func (e *exporter) outdate(f *exported) error {
	e.there.Remove(f.blocks)
	e.done.Remove(f.blocks)
	e.narrow.Remove(f.blocks)
	e.passedOver.Remove(f.blocks)
	for block := f.blocks.First; block < f.blocks.End; block++ {
		f.had = append(f.had, e.revisions[block])
		delete(e.files, block)
	}
	return e.setAside(f)
}

// setAside renames a file so that readers no longer find it, and marks all its blocks for export.
func (e *exporter) setAside(f *exported) error {
	if e.strangers && !f.aside {
		return fmt.Errorf("%s is not what this cluster has of run %d, and nothing shows that it was exported from here: remove it, or choose another folder", f.paths[0], e.Run)
	}
	e.aside = append(e.aside, f)
	if e.wanted.Add(f.blocks); f.aside {
		return nil
	}
	f.aside = true
	e.result.Outdated.Add(f.blocks)
	paths, suffix := f.paths, freeSuffix(f.paths)
	f.paths = nil
	for _, path := range paths {
		if err := os.Rename(path, path+suffix); err == nil {
			f.paths = append(f.paths, path+suffix)
		} else if !errors.Is(err, os.ErrNotExist) { // its user may have moved it
			return err
		}
	}
	return nil
}

// hasMore reports whether an outdated file has results that the new ones lack. A recovery can lose some without a trace.
func (h *holdings) hasMore(f *exported) bool {
	for n, had := range f.had {
		if has := h.revisions[f.blocks.First+uint64(n)]; had.decided > has.decided || had.saved > has.saved {
			return true
		}
	}
	return false
}

// removeReplaced deletes the outdated files whose blocks all have whole new ones, and lists the others in the result.
func (e *exporter) removeReplaced() error {
	for _, f := range e.aside {
		f.paths = slices.DeleteFunc(f.paths, func(path string) bool { return !exists(path) })
		if !e.there.Covers(f.blocks) || e.lacking.Overlaps(f.blocks) || e.hasMore(f) {
			e.result.SetAside = append(e.result.SetAside, f.paths...)
			continue
		}
		// The new files' names must be durable before the old ones go.
		if err := durable.SyncDir(e.Dir); err != nil {
			return err
		}
		for _, path := range f.paths {
			if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) { // two outdated files may have had the name in turn
				return err
			}
		}
	}
	return nil
}
