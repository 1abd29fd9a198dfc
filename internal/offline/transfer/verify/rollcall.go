package verify

// Every destination of a site's policy must keep every run that it has been given. A listing names a thousand files for
// the price of looking for one, so before each batch is freed, the folders of as many runs as can be afforded are listed,
// in rotation. A listing is compared with the folder's manifest unless the same listing has passed before.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/release"
)

const (
	// namesPerPage is how many names a bucket gives for one request.
	namesPerPage = 1000
	// pagesCalled is how many pages a batch lists at one destination before it begins on no further folder.
	pagesCalled = 64
	// usualEntryBytes is about what a block takes up in a finished run's manifest.
	usualEntryBytes = 1 << 10
)

// Roll remembers how far the checks of one destination's runs have come. It belongs to one goroutine at a time. The zero
// value is ready for use.
type Roll struct {
	called ids.Run // the run whose folder was listed last
	passed map[ids.Run]listing
	// FullCheck is a time since which every run's folder has been listed, and has lacked nothing. It is zero until then.
	FullCheck time.Time

	// A listing does not show that a file has changed, so the files are also inspected, run by run.
	inspected model.RunInfo
	ahead     []manifest.Entry // what is left of that run
	bytes     allowance

	// So are the files that belong to no block.
	reread              ids.Run // the run whose manifest was read last
	manifests, releases allowance
}

// listing is the last listing of a folder that had lost nothing.
type listing struct {
	digest [sha256.Size]byte
	at     time.Time
}

func digestOfListing(run model.RunInfo, names []string) [sha256.Size]byte {
	return sha256.Sum256(fmt.Append(nil, *run.CopiedBlocks, names))
}

// Call checks the next of the other runs that the policy has copied to a destination, before a batch of the folder's own
// files is freed. With inspect, it also reads some of their blocks' files back.
//
// A bucket that is set to delete every file of the batch is not expected to keep the other runs. Asking that of each of
// their files would cost a request for every file that it has ever had.
func (r *Roll) Call(ctx context.Context, f *Folder, batch []manifest.Entry, inspect bool) error {
	sample := filesOf(batch...)
	if len(batch) == 0 {
		sample = append(sample, anyManifest)
	}
	mayStay := func(v destination.Verdict) bool { return v.Retention != destination.Expires }
	if verdicts, err := f.retention(ctx, sample); err != nil || !slices.ContainsFunc(verdicts, mayStay) {
		return err
	}
	runs, err := f.runsBeside(ctx)
	if err != nil {
		return err
	}
	runs = slices.DeleteFunc(runs, func(run model.RunInfo) bool { return run.CopiedBlocks == nil || *run.CopiedBlocks == 0 })
	if err := r.callNext(ctx, f, runs); err != nil {
		return err
	}
	if err := r.rereadNext(ctx, f, runs, manifest.BytesOf(batch)); err != nil || !inspect {
		return err
	}
	return r.inspectNext(ctx, f, runs, manifest.BytesOf(batch))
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

// callNext reports the losses in the next of the runs' folders, and every run whose folder has gone.
func (r *Roll) callNext(ctx context.Context, f *Folder, runs []model.RunInfo) error {
	top, err := destination.Open(f.To)
	if err != nil {
		return err
	}
	folders, err := f.namesIn(ctx, top)
	var losses []error
	watchdog, ctx := destination.NewWatchdog(ctx, hangPatience)
	pages, oldest := 0, time.Now()
	for _, run := range following(runs, r.called) {
		_, there := slices.BinarySearch(folders, manifest.FolderName(run.Number))
		vanished := !there && folders != nil && r.passed[run.Number].digest != digestOfListing(run, nil)
		if err == nil && (pages < pagesCalled || vanished) {
			names, found := r.callRun(ctx, f, run)
			if watchdog.Answered(); len(Losses(found)) > 0 {
				watchdog.Start()
				losses = append(losses, found)
			} else if err = found; err == nil && pages < pagesCalled {
				r.called = run.Number
			}
			pages += 1 + names/namesPerPage
		}
		if at := r.passed[run.Number].at; at.Before(oldest) {
			oldest = at
		}
	}
	if err = cmp.Or(errors.Join(losses...), watchdog.Stop(err)); err == nil && oldest.After(r.FullCheck) {
		r.FullCheck = oldest
	}
	return err
}

// callRun fails if a run's folder has lost a file. It returns how many names the folder has.
func (r *Roll) callRun(ctx context.Context, f *Folder, run model.RunInfo) (int, error) {
	folder, err := f.beside(run.Number)
	if err != nil {
		return 0, err
	}
	now := listing{at: time.Now()}
	names, err := f.namesIn(ctx, folder.At)
	if now.digest = digestOfListing(run, names); err == nil && r.passed[run.Number].digest != now.digest {
		var conclusive bool
		if conclusive, err = folder.checkListing(ctx, run, names); !conclusive {
			now.digest = [sha256.Size]byte{}
		}
	}
	if err == nil {
		if r.passed == nil {
			r.passed = map[ids.Run]listing{}
		}
		r.passed[run.Number] = now
	}
	return len(names), err
}

// checkListing fails if the folder has lost a file. It reports whether the same listing would always pass, which it would
// not if it lacks files that are there.
func (f *Folder) checkListing(ctx context.Context, run model.RunInfo, names []string) (conclusive bool, _ error) {
	m, err := f.keptManifest(ctx, run)
	if err != nil {
		return false, err
	}
	absent := notAmong(names, m.SettledFiles())
	gone, altered, unfinished := f.lookFor(ctx, absent) // the manifest is newer than the listing
	lost, err := f.unexcused(ctx, gone, altered)
	if err = cmp.Or(unfinished, err); len(lost) > 0 {
		return false, f.FilesLost(absent, lost)
	}
	conclusive = len(gone) == len(absent)
	for _, hash := range slices.Sorted(maps.Keys(m.Releases)) {
		if _, there := slices.BinarySearch(names, m.Releases[hash]); !there && err == nil {
			var bytes int64
			bytes, err = f.checkRelease(ctx, hash)
			conclusive = conclusive && bytes == 0
		}
	}
	return conclusive && err == nil, err
}

// checkRelease fails if a release that the manifest lists has been lost. It returns the file's size, or 0 if the file has
// expired or may not be read.
func (f *Folder) checkRelease(ctx context.Context, hash release.Hash) (bytes int64, _ error) {
	defer f.Checked()
	var r Releases
	if err := r.ReadBack(ctx, f, hash, true); err != nil && !errors.Is(err, ErrExpired) && !outOfBounds(err) {
		return 0, err
	}
	bytes, _ = r.Verified(hash)
	return bytes, nil
}

// rereadNext reads the next run's manifest and one of its releases, as often as their sizes allow.
func (r *Roll) rereadNext(ctx context.Context, f *Folder, runs []model.RunInfo, batchBytes int64) error {
	r.manifests.earn(batchBytes)
	if r.releases.earn(batchBytes); len(runs) == 0 || r.manifests <= 0 {
		return nil
	}
	run := following(runs, r.reread)[0]
	r.reread, r.manifests = run.Number, r.manifests-allowance(run.Blocks*usualEntryBytes)
	folder, err := f.beside(run.Number)
	if err != nil {
		return err
	}
	m, err := folder.keptManifest(ctx, run)
	if err != nil || len(m.Releases) == 0 || r.releases <= 0 {
		return err
	}
	bytes, err := folder.checkRelease(ctx, slices.Collect(maps.Keys(m.Releases))[rand.IntN(len(m.Releases))])
	r.releases -= allowance(bytes)
	return err
}

var errOldFlags = errors.New("the manifest has gone back to earlier flags")

// keptManifest reads the manifest, and fails if that has less than the movers had written before the run was described.
// The manifest is empty if it is on tape, or has expired.
func (f *Folder) keptManifest(ctx context.Context, run model.RunInfo) (none manifest.Manifest, _ error) {
	defer f.Checked()
	m, err := manifest.Read(ctx, f.At)
	switch all := ids.Of(ids.Range{End: run.Blocks}); {
	case errors.Is(err, fs.ErrNotExist):
		if expired, err := f.ExpiredWithManifest(ctx, all); expired || err != nil {
			return none, err
		}
		return none, f.ManifestLost(all)
	case manifest.Damaged(err):
		return none, f.ManifestLost(nil).After(err)
	case err != nil && !outOfBounds(err):
		return none, fmt.Errorf("checking that the destination has kept run %d: %w", run.Number, err)
	}
	if blocks := Forgotten(m, run); err == nil && len(blocks) > 0 {
		if expired, err := f.ExpiredWithManifest(ctx, blocks); !expired { // a command may be copying an expired run again
			return none, cmp.Or[error](err, f.EntriesLost(blocks))
		}
	}
	if err == nil && run.Transferred && m.Run.Flags.Changes < run.Flags.Changes {
		return none, f.ManifestLost(nil).After(errOldFlags)
	}
	return m, nil
}

// inspectNext is the patrol of a destination into which no block is freed, so that the ledger does not know its files.
func (r *Roll) inspectNext(ctx context.Context, f *Folder, runs []model.RunInfo, batchBytes int64) error {
	files, reads := blocksPatrolled, filesReread
	r.bytes.earn(batchBytes)
	for runs = following(runs, r.inspected.Number)[:min(len(runs), runsSampled)]; files > 0 && len(r.ahead)+len(runs) > 0; {
		fresh := len(r.ahead) == 0
		if fresh {
			r.inspected, runs = runs[0], runs[1:]
		}
		folder, err := f.beside(r.inspected.Number)
		if err == nil && fresh {
			var m manifest.Manifest
			m, err = folder.keptManifest(ctx, r.inspected)
			r.ahead = m.SettledFiles()
		}
		if err != nil {
			return err
		}
		next := r.ahead[:min(len(r.ahead), files)]
		r.ahead, files = r.ahead[len(next):], files-len(next)
		gone, err := folder.Missing(ctx, next)
		var misread error
		if err == nil && len(gone) == 0 {
			gone, misread, err = folder.reread(ctx, next, &reads, &r.bytes)
		}
		if len(gone) > 0 {
			return folder.FilesLost(next, gone).After(misread)
		} else if err != nil {
			return err
		}
	}
	return nil
}
