package verify

// A destination that has lost one verified file may lose the next, so nothing more is freed into it. A file that has
// gone is a loss unless the storage is known to have been set to delete it. Nothing excuses the loss of an only copy.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/release"
)

// LossError says that a destination has lost or altered a file that had been read back from it. Pass it to Confirm before
// you record it.
type LossError struct {
	To     string // as in Config
	Run    ids.Run
	Folder string  // the URL of the run's folder
	Blocks ids.Set // those that must be copied again
	File   string  // set if the file is not a block's
	// OnlyCopy means that the blocks are known to have been freed into the folder.
	OnlyCopy bool

	// These say what Confirm is to look at again. With neither sought nor release, that is the manifest.
	seenIn  *Folder // nil if there is nothing to look at
	sought  []manifest.Entry
	release release.Hash
	misread bool // see After
}

// After notes how the look failed, and returns e. Storage that has once given other bytes, or a bad sector, is not cleared
// by reading well the next time.
func (e *LossError) After(failure error) *LossError {
	e.misread = failure != nil && !errors.Is(failure, fs.ErrNotExist)
	return e
}

func (e *LossError) Error() string {
	if e.OnlyCopy {
		return fmt.Sprintf("%s has lost the only copy of blocks %s of run %d, so nothing is freed beside it. "+
			"Put the files back, or transfer that run to where they are now; or choose another destination", e.Folder, archive.RangesText(e.Blocks), e.Run)
	}
	return fmt.Sprintf("%s has lost or altered %s, which had been verified there", e.Folder, cmp.Or(e.File, "the file of block "+archive.RangesText(e.Blocks)))
}

// ManifestLost describes the loss of the manifest, and of the blocks that went with it.
func (f *Folder) ManifestLost(blocks ids.Set) *LossError {
	return f.loss(destination.ManifestName, blocks)
}

// EntriesLost describes the loss of blocks that a manifest lists no more.
func (f *Folder) EntriesLost(blocks ids.Set) *LossError { return f.loss("", blocks) }

// FilesLost describes the loss of the files that some entries have for the given blocks.
func (f *Folder) FilesLost(entries []manifest.Entry, blocks ids.Set) *LossError {
	loss := f.loss("", blocks)
	for _, e := range entries {
		if blocks.Has(e.Block) {
			loss.sought = append(loss.sought, e)
		}
	}
	return loss
}

// OnlyCopyLost is FilesLost for files that the blocks were freed into.
func (f *Folder) OnlyCopyLost(entries []manifest.Entry, blocks ids.Set) *LossError {
	loss := f.FilesLost(entries, blocks)
	loss.OnlyCopy = true
	return loss
}

func (f *Folder) loss(file string, blocks ids.Set) *LossError {
	return &LossError{To: f.To, Run: f.Run, Folder: f.URL(), Blocks: blocks, File: file, seenIn: f}
}

// Losses returns every loss that an error reports.
func Losses(err error) (losses []*LossError) {
	switch err := err.(type) {
	case *LossError:
		losses = append(losses, err)
	case interface{ Unwrap() error }:
		losses = Losses(err.Unwrap())
	case interface{ Unwrap() []error }:
		for _, err := range err.Unwrap() {
			losses = append(losses, Losses(err)...)
		}
	}
	return losses
}

// anyManifest describes a manifest that has gone. Its checksum and the record of its run are alone longer than this.
var anyManifest = destination.File{Name: destination.ManifestName, Bytes: 256, OrMore: true}

// leastEntryBytes is less than any block takes up in a manifest.
const leastEntryBytes = 64

func filesOf(entries ...manifest.Entry) (files []destination.File) {
	for _, e := range entries {
		files = append(files, destination.File{Name: e.File, Bytes: e.Bytes})
	}
	return files
}

func (f *Folder) retention(ctx context.Context, files []destination.File) (verdicts []destination.Verdict, err error) {
	if len(files) == 0 {
		return nil, nil
	}
	defer f.Checked()
	files = slices.Clone(files)
	for i := range files {
		files[i].WrittenSince = f.WrittenSince
	}
	err = Retry(ctx, func() (err error) {
		verdicts, err = f.At.Retention(ctx, files...)
		return err
	})
	return verdicts, err
}

// mustBeThere reports whether it would be a loss if a file had gone.
func mustBeThere(v destination.Verdict) bool { return v.Retention != destination.Expires || v.NotYet }

// expires reports whether there are some files, and the storage's rules would account for it if they had all gone.
func (f *Folder) expires(ctx context.Context, files ...destination.File) (bool, error) {
	verdicts, err := f.retention(ctx, files)
	return err == nil && len(files) > 0 && !slices.ContainsFunc(verdicts, mustBeThere), err
}

// Expired takes the error with which a file failed its check. It reports whether the file has gone, and was meant to.
func (f *Folder) Expired(ctx context.Context, e manifest.Entry, failure error) (bool, error) {
	if !errors.Is(failure, fs.ErrNotExist) {
		return false, nil
	}
	return f.expires(ctx, filesOf(e)...)
}

// lookFor returns the entries whose files have gone, and the blocks whose files have another size. It returns them even if
// it then fails.
func (f *Folder) lookFor(ctx context.Context, entries []manifest.Entry) (gone []manifest.Entry, altered ids.Set, err error) {
	var mu sync.Mutex
	watchdog, ctx := destination.NewWatchdog(ctx, hangPatience)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(f.Workers)
	for _, e := range entries {
		group.Go(func() error {
			defer f.Checked()
			return Retry(ctx, func() error {
				err := f.CheckSize(ctx, e.File, e.Bytes)
				if watchdog.Answered(); !Spoiled(err) {
					return err
				}
				watchdog.Start()
				mu.Lock()
				defer mu.Unlock()
				if errors.Is(err, fs.ErrNotExist) {
					gone = append(gone, e)
				} else {
					altered.Add(ids.One(e.Block))
				}
				return nil
			})
		})
	}
	err = watchdog.Stop(group.Wait())
	return gone, altered, err
}

// Missing returns the blocks whose files are not there at their full size, apart from those that have expired. It
// may return some although it fails.
func (f *Folder) Missing(ctx context.Context, entries []manifest.Entry) (ids.Set, error) {
	gone, lost, unfinished := f.lookFor(ctx, entries)
	lost, err := f.unexcused(ctx, gone, lost)
	return lost, cmp.Or(unfinished, err)
}

// unexcused adds to lost the blocks of the files that have gone, and are not known to have expired.
func (f *Folder) unexcused(ctx context.Context, gone []manifest.Entry, lost ids.Set) (ids.Set, error) {
	verdicts, err := f.retention(ctx, filesOf(gone...))
	if err != nil {
		return nil, err
	}
	for i, verdict := range verdicts {
		if mustBeThere(verdict) {
			lost.Add(ids.One(gone[i].Block))
		}
	}
	return lost, nil
}

// missingOnlyCopies is like Missing, but excuses nothing.
func (f *Folder) missingOnlyCopies(ctx context.Context, entries []manifest.Entry) (ids.Set, error) {
	gone, lost, err := f.lookFor(ctx, entries)
	for _, e := range gone {
		lost.Add(ids.One(e.Block))
	}
	return lost, err
}

// ExpiredWithManifest takes blocks that were copied here, and that no manifest lists any more. It reports whether the
// storage's rules account for that.
func (f *Folder) ExpiredWithManifest(ctx context.Context, blocks ids.Set) (bool, error) {
	if _, local := f.At.(destination.Folder); local {
		return false, nil
	}
	archives, err := f.firstArchives(ctx, blocks)
	if err != nil {
		return false, err
	}
	if lost, err := f.Missing(ctx, archives); err != nil || len(lost) > 0 {
		return false, err
	}
	if all, err := f.expires(ctx, filesOf(archives...)...); all || err != nil { // the manifest had nothing left to list
		return all, err
	}
	listing := anyManifest
	if len(archives) > 0 { // their files are accounted for, so only the manifest's own fate is in question
		listing.Bytes += leastEntryBytes * int64(blocks.Len())
	}
	if alone, err := f.expires(ctx, listing); alone || err != nil || f.like == nil {
		return alone, err
	}
	// A rule that goes by size may have taken the manifest alone. That of the run beside it shows whether it would.
	names, err := f.namesIn(ctx, f.At)
	if err != nil || !slices.ContainsFunc(names, func(name string) bool { return name[0] != '.' }) {
		return false, err
	}
	return f.like.expires(ctx, anyManifest)
}

// firstArchives describes the files of the first of some blocks, by the ledger. That does not know a table's size.
func (f *Folder) firstArchives(ctx context.Context, blocks ids.Set) (archives []manifest.Entry, _ error) {
	if f.Tables || len(blocks) == 0 {
		return nil, nil
	}
	first := ids.Range{First: blocks[0].First, End: min(blocks[0].End, blocks[0].First+blocksSampled)}
	err := f.Reader.EachBlock(ctx, archive.Query{Run: f.Run, Blocks: first}, func(b model.Block) error {
		if name := manifest.SiteFile(b); name != "" && b.State == model.Complete {
			archives = append(archives, manifest.Entry{Block: b.Block, File: name, Bytes: archive.EventSource(b, *b.Archive).Segment.Bytes})
		}
		return nil
	})
	if !archive.Away(err) { // the ledger may have lost the run
		return archives, ctx.Err()
	}
	return nil, err
}

// Forgotten returns the blocks that a manifest lacks, if it has fewer complete ones than the movers had copied before it
// was read. That is how a folder looks which has gone back to a snapshot.
func Forgotten(m manifest.Manifest, run model.RunInfo) ids.Set {
	var complete ids.Set
	for _, e := range slices.Concat(m.Blocks, m.Withdrawn) {
		if e.State == model.Complete {
			complete.Add(ids.One(e.Block))
		}
	}
	if max(complete.Len()+run.Blocks-run.Complete, uint64(len(m.Blocks))) >= *run.CopiedBlocks {
		return nil
	}
	return complete.Missing(ids.Range{End: run.Blocks})
}

// FilesWatched is how many files one look at a run checks. A fill has 40,000, and each check costs a request.
const FilesWatched = 1024

// Watch goes round a run's files. The zero value begins at the first.
type Watch struct{ next uint64 }

// Next returns up to so many entries that have files, continuing from where it last stopped. The entries must be sorted.
func (w *Watch) Next(entries []manifest.Entry, files int) (chosen []manifest.Entry) {
	at, _ := slices.BinarySearchFunc(entries, w.next, func(e manifest.Entry, block uint64) int { return cmp.Compare(e.Block, block) })
	for _, e := range slices.Concat(entries[at:], entries[:at]) {
		if e.File != "" && len(chosen) < files {
			chosen, w.next = append(chosen, e), e.Block+1
		}
	}
	return chosen
}

// CheckKept looks for all of a manifest's files, and checks the sizes of the next ones. It passes over damaged blocks,
// whose files a writer may be replacing.
func (f *Folder) CheckKept(ctx context.Context, m manifest.Manifest, w *Watch) error {
	names, err := f.namesIn(ctx, f.At)
	if err != nil {
		return err
	}
	settled := m.SettledFiles()
	gone, err := f.Missing(ctx, notAmong(names, settled))
	if err == nil && len(gone) == 0 {
		gone, err = f.Missing(ctx, w.Next(settled, FilesWatched))
	}
	if len(gone) > 0 {
		return f.FilesLost(settled, gone)
	}
	return err
}
