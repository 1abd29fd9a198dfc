package transfer

// Every destination of a site's policy must keep every run that it has been given. A listing names a thousand files for
// the price of looking for one, so before each batch a mover lists the folders of as many runs as it can afford, in
// rotation. It compares a listing with the folder's manifest unless the same listing has passed before.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/proto/model"
)

const (
	// namesPerPage is how many names a bucket gives for one request.
	namesPerPage = 1000
	// pagesCalled is how many pages a batch lists at one destination before it begins on no further folder.
	pagesCalled = 64
)

// Roll remembers how far the checks of one destination's runs have come. Freers take it over from each other, one at a
// time. The zero value is ready for use.
type Roll struct {
	called ids.Run                       // the run whose folder was listed last
	passed map[ids.Run][sha256.Size]byte // the digest of each folder's last listing that lacked nothing

	// A listing does not show that a file has changed, so the files are also inspected, run by run.
	inspected model.RunInfo
	ahead     []Entry // what is left of that run
	bytes     allowance
}

// Losses returns every loss that an error reports.
func Losses(err error) (losses []*LossError) {
	if several, ok := err.(interface{ Unwrap() []error }); ok {
		for _, err := range several.Unwrap() {
			losses = append(losses, Losses(err)...)
		}
	} else if loss, ok := errors.AsType[*LossError](err); ok {
		losses = append(losses, loss)
	}
	return losses
}

// copiedRuns lists the other runs of which every destination has been given some blocks.
func (t *transfer) copiedRuns(ctx context.Context) ([]model.RunInfo, error) {
	runs, err := t.runsBeside(ctx)
	return slices.DeleteFunc(runs, func(run model.RunInfo) bool { return run.CopiedBlocks == nil || *run.CopiedBlocks == 0 }), err
}

// expiresFiles reports whether the destination is a bucket that is set to delete files like those of some blocks. Such a
// bucket is not expected to keep earlier runs. Nothing is ever freed into one, which checkFit sees to.
func (t *transfer) expiresFiles(ctx context.Context, blocks []model.Block) (bool, error) {
	if _, local := t.to.(destination.Folder); local || t.Free {
		return false, nil
	}
	names := []string{destination.ManifestName}
	for _, b := range blocks {
		names = append(names, t.listed(b.Block).File)
	}
	err := t.to.CheckKeeps(ctx, names...)
	if errors.Is(err, destination.ErrUnfit) {
		return true, nil
	}
	return false, err
}

// following rotates some runs so that they begin after the given one. With none given they begin anywhere, so that short
// turns do not all check the same runs.
func following(runs []model.RunInfo, last ids.Run) []model.RunInfo {
	next := max(slices.IndexFunc(runs, func(run model.RunInfo) bool { return run.Number > last }), 0)
	if last == 0 {
		next = rand.IntN(len(runs) + 1)
	}
	return slices.Concat(runs[next:], runs[:next])
}

// callRoll reports the losses in the next of the runs' folders, and every run whose folder has gone.
func (t *transfer) callRoll(ctx context.Context, runs []model.RunInfo) error {
	top, err := destination.Open(t.To)
	if err != nil {
		return err
	}
	folders, err := t.namesIn(ctx, top)
	var losses []error
	pages := 0
	for _, run := range following(runs, t.Roll.called) {
		_, there := slices.BinarySearch(folders, folderName(run.Number))
		if err != nil || pages >= pagesCalled && (there || folders == nil) {
			continue
		}
		names, found := t.callRun(ctx, run)
		if len(Losses(found)) > 0 {
			losses = append(losses, found)
		} else if err = found; err == nil && pages < pagesCalled {
			t.Roll.called = run.Number
		}
		pages += 1 + names/namesPerPage
	}
	return cmp.Or(errors.Join(losses...), err)
}

// namesIn returns the sorted names of what is directly in a folder. It returns none if the folder may not be listed, so a
// name's absence proves nothing.
func (t *transfer) namesIn(ctx context.Context, folder destination.Destination) (names []string, err error) {
	defer t.Checked()
	err = retry(ctx, func() error {
		if names, err = folder.List(ctx); errors.Is(err, fs.ErrNotExist) || outOfBounds(err) {
			return nil
		}
		return err
	})
	for i := range names {
		names[i], _, _ = strings.Cut(names[i], "/")
	}
	slices.Sort(names)
	return names, err
}

// callRun fails if a run's folder lacks a file. It returns how many names the folder has.
func (t *transfer) callRun(ctx context.Context, run model.RunInfo) (int, error) {
	folder, err := RunFolder(t.To, run.Number)
	if err != nil {
		return 0, err
	}
	names, err := t.namesIn(ctx, folder)
	digest := sha256.Sum256(fmt.Append(nil, *run.CopiedBlocks, names))
	if err != nil || t.Roll.passed[run.Number] == digest {
		return len(names), err
	}
	entries, err := t.settledFiles(ctx, folder, run)
	if err != nil {
		return len(names), err
	}
	absent := notAmong(names, entries)
	gone, err := t.missing(ctx, folder, absent) // the manifest is newer than the listing
	if err == nil {
		err = t.confirmLoss(ctx, folder, run, absent, gone)
	}
	if err == nil && len(absent) == 0 {
		if t.Roll.passed == nil {
			t.Roll.passed = map[ids.Run][sha256.Size]byte{}
		}
		t.Roll.passed[run.Number] = digest
	}
	return len(names), err
}

// notAmong keeps the entries whose files are not among some sorted names.
func notAmong(names []string, entries []Entry) []Entry {
	return slices.DeleteFunc(entries, func(e Entry) bool {
		_, there := slices.BinarySearch(names, e.File)
		return there || e.File == ""
	})
}

// settledFiles returns what a run's manifest lists for complete blocks. A writer may be replacing the files of other blocks.
// It returns none if the manifest is on tape.
func (t *transfer) settledFiles(ctx context.Context, folder destination.Destination, run model.RunInfo) (files []Entry, _ error) {
	defer t.Checked()
	m, err := readManifest(ctx, folder)
	lost := &LossError{To: t.To, Run: run.Number, Folder: folder.URL(), File: destination.ManifestName}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		lost.Blocks = ids.Of(ids.Range{End: run.Blocks})
		return nil, lost
	case errors.Is(err, errGarbled) || errors.Is(err, errAltered):
		return nil, lost
	case err != nil && !outOfBounds(err):
		return nil, fmt.Errorf("checking that the destination has kept run %d: %w", run.Number, err)
	}
	if blocks := forgotten(m, run); err == nil && len(blocks) > 0 {
		return nil, &LossError{To: t.To, Run: run.Number, Folder: folder.URL(), Blocks: blocks}
	}
	for _, e := range m.Blocks {
		if e.File != "" && e.State == model.Complete {
			files = append(files, Entry{Block: e.Block, File: e.File, Bytes: e.Bytes, SHA256: e.SHA256})
		}
	}
	return files, nil
}

// forgotten returns the blocks that a manifest lacks, if it has fewer complete ones than had been copied before it was
// read. That is how a folder looks which has gone back to a snapshot.
func forgotten(m Manifest, run model.RunInfo) ids.Set {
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

// confirmLoss reports those of the gone blocks that the manifest still lists as they were sought. A writer unlists a table
// before it makes it again.
func (t *transfer) confirmLoss(ctx context.Context, folder destination.Destination, run model.RunInfo, sought []Entry, gone ids.Set) error {
	if len(gone) == 0 {
		return nil
	}
	failed := map[Entry]bool{}
	for _, e := range sought {
		failed[e] = gone.Has(e.Block)
	}
	listed, err := t.settledFiles(ctx, folder, run)
	var lost ids.Set
	for _, e := range listed {
		if failed[e] {
			lost.Add(ids.One(e.Block))
		}
	}
	if len(lost) == 0 {
		return err
	}
	return &LossError{To: t.To, Run: run.Number, Folder: folder.URL(), Blocks: lost}
}

// inspectNext is the patrol of a destination into which no block is freed, so that the ledger does not know its files.
func (t *transfer) inspectNext(ctx context.Context, runs []model.RunInfo, batchBytes int64) error {
	r, files, reads := t.Roll, blocksPatrolled, filesReread
	r.bytes.earn(batchBytes)
	for runs = following(runs, r.inspected.Number)[:min(len(runs), runsSampled)]; files > 0 && len(r.ahead)+len(runs) > 0; {
		fresh := len(r.ahead) == 0
		if fresh {
			r.inspected, runs = runs[0], runs[1:]
		}
		folder, err := RunFolder(t.To, r.inspected.Number)
		if err == nil && fresh {
			r.ahead, err = t.settledFiles(ctx, folder, r.inspected)
		}
		if err != nil {
			return err
		}
		next := r.ahead[:min(len(r.ahead), files)]
		r.ahead, files = r.ahead[len(next):], files-len(next)
		gone, err := t.inspect(ctx, folder, next, &reads, &r.bytes)
		if err := cmp.Or(err, t.confirmLoss(ctx, folder, r.inspected, next, gone)); err != nil {
			return err
		}
	}
	return nil
}
