// Package transfer owns the copying of a run to a destination, and the manifest that lists the copies. It leaves the
// checks of the destination to package verify, and the question whether a block may be freed to package freeing.
//
// Its invariant is that a manifest lists a file only once that has been synced and read back. Any step may be repeated.
// A transfer that resumes first reads back all that earlier ones wrote, so it keeps no entry that the ledger has outdated.
package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer/freeing"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	// A following transfer asks for the blocks that it lacks again and again. Behind a long backlog those are many, so it
	// then asks less often, and keeps control busy for at most a tenth of the time.
	pollPeriod, longestPoll = 200 * time.Millisecond, 3 * time.Second
	// maxFailures ends a transfer early, since that many failed blocks probably have one cause, such as the
	// destination.
	maxFailures = 8
)

// Config says what to transfer.
type Config struct {
	verify.Config
	Follow bool // wait for blocks to close, until the run is done
	// Free has each block freed once it is listed, through Control, which needs an operator's credentials.
	Free    bool
	Control freeing.Control
	// Progress is called for each block once it is verified. Its calls do not overlap each other, or those of Notice.
	Progress func(Progress)

	// SiteVersion says which keys a manifest may have. Without it, all may be written.
	SiteVersion func() siteversion.Version

	// The other fields are for movers.

	Supervisor Supervisor
	Maker      TableMaker // if the destination holds Tables
	Recipe     string     // stands for the Maker's settings; tables of another recipe are made again
}

// Progress is a block that is at the destination.
type Progress struct {
	manifest.Entry
	Resumed   bool `json:"resumed"`             // it was there already
	Destroyed bool `json:"destroyed,omitempty"` // there was nothing left to copy
}

// Result sums up a transfer.
type Result struct {
	Run     ids.Run `json:"run"`
	URL     string  `json:"url"` // of the run's folder
	Copied  int     `json:"copied_blocks"`
	Resumed int     `json:"resumed_blocks"`
	Bytes   int64   `json:"copied_bytes"`
	Seconds float64 `json:"seconds"`
	Freed   int     `json:"freed_blocks"`
	// These are sets of block numbers. The blocks in Kept were not freed, since a late result could still change them.
	Kept ids.Set `json:"kept,omitempty"`
	// The stores have lost every result of the blocks in Destroyed and Survived. The destination has an earlier copy of
	// those in Survived. The blocks in PartlyDestroyed have lost some of their results.
	Destroyed       ids.Set `json:"destroyed,omitempty"`
	Survived        ids.Set `json:"survived,omitempty"`
	PartlyDestroyed ids.Set `json:"partly_destroyed,omitempty"`
}

type transfer struct {
	Config
	folder *verify.Folder
	freer  *freeing.Freer // nil unless Free is set
	writer destination.Writer
	began  time.Time
	// mending is set while the entries are those of a damaged manifest.
	mending bool
	// guarded means that the earlier manifest kept earlier programs out, so that the site's version need not be known.
	guarded bool

	// These belong to the goroutine that polls the ledger.
	visited     map[uint64]revision
	settled     ids.Set // visited blocks that need no further look while the run's Revisions stay the same
	listingTook time.Duration

	// These belong to the goroutine that writes the manifest.
	fetched     map[string]bool // menus
	lastWritten model.RunInfo   // as the last manifest has it
	watched     verify.Watch
	releases    releaseFiles

	mu         sync.Mutex
	run        model.RunInfo
	cuts       map[uint64]model.BlockCut // of every block that the ledger has listed
	entries    map[uint64]manifest.Entry
	withdrawn  map[uint64]manifest.Entry
	files      map[uint64][]string    // that the folder has had of each block, listed or not
	own        map[string]bool        // files that the ledger or a sound manifest names as this site's
	apart      map[uint64]model.Block // placed blocks whose entry does not name the site's archive
	putOff     ids.Set                // blocks whose stores did not answer in this pass
	awaited    ids.Set                // or in any
	menus      conditions.Texts
	changed    bool      // since the manifest was last written
	news       []outcome // the blocks placed since the manifest was last written
	lost       ids.Set   // blocks whose files were verified here once, and have gone or changed
	suspicions int       // files that have failed their check, and are being looked at again
	failures   map[uint64]error
	troubles   int // how many of the failures may be temporary
	result     Result
}

func newTransfer(c Config) *transfer {
	return &transfer{
		Config: c, began: time.Now(), visited: map[uint64]revision{}, fetched: map[string]bool{}, cuts: map[uint64]model.BlockCut{},
		entries: map[uint64]manifest.Entry{}, withdrawn: map[uint64]manifest.Entry{}, menus: conditions.Texts{}, failures: map[uint64]error{},
		files: map[uint64][]string{}, own: map[string]bool{}, apart: map[uint64]model.Block{},
	}
}

// Run transfers a run, or carries on with it. It verifies again what was done before, and mends what it can.
func Run(ctx context.Context, c Config) (Result, error) {
	if c.Free && c.Witness == nil {
		c.Witness = new(destination.Witness)
	}
	t := newTransfer(c)
	result, err := t.copyRun(ctx)
	if t.freer != nil {
		result.Freed = int(t.freer.Freed.Len())
	}
	if unsettled := t.settleNotes(ctx, err); unsettled != nil {
		err = errors.Join(err, unsettled)
	}
	return result, err
}

func (t *transfer) copyRun(ctx context.Context) (Result, error) {
	err := t.checkRequest(ctx)
	if err == nil {
		t.writer, err = t.folder.Lock(ctx)
	}
	if err != nil {
		return Result{}, err
	}
	defer t.writer.Unlock()
	if err := t.confirmTurn(ctx); err != nil {
		return Result{}, err
	}
	if t.Witness != nil {
		defer t.Witness.Watch(ctx, t.folder.At)()
		t.writer = t.Witness.Writer(t.writer)
	}
	if err = t.resume(ctx); err == nil {
		err = t.copyUntilCurrent(ctx)
	}
	if err == nil && t.Free {
		err = t.freer.CheckStillHere(ctx)
	}
	if err == nil && len(t.failures) == 0 {
		err = t.accountForFiles(ctx)
	}
	if err == nil {
		err = t.checkReleases(ctx)
	}
	var failures []error
	for _, block := range slices.Sorted(maps.Keys(t.failures))[:min(len(t.failures), maxFailures)] {
		failures = append(failures, t.failures[block])
	}
	if len(t.failures) > maxFailures {
		failures = append(failures, fmt.Errorf("%d blocks failed in all", len(t.failures)))
	}
	t.result.Seconds = time.Since(t.began).Seconds()
	return t.result, cmp.Or(ctx.Err(), errors.Join(append(failures, err)...))
}

// checkRequest refuses all that it can before anything is written.
func (t *transfer) checkRequest(ctx context.Context) (err error) {
	if t.run, err = t.describeRun(ctx); err != nil {
		return err
	}
	t.Run = t.run.Number
	c := t.Config.Config
	c.Notice = func(format string, args ...any) { t.tell(func() { t.Notice(format, args...) }) }
	if t.folder, err = verify.Open(ctx, c); err != nil {
		return err
	}
	t.result = Result{Run: t.Run, URL: t.folder.URL()}
	if !t.run.Drained && !t.Follow {
		return fmt.Errorf("run %d is not finished; add --follow to copy its blocks as they complete", t.Run)
	}
	if t.Free {
		if t.freer, err = freeing.New(ctx, t.Control, t.folder); err != nil {
			return err
		}
		if err := t.freer.CheckPermission(ctx); err != nil {
			return err
		}
	}
	_, _, err = t.earlierManifest(ctx)
	return err
}

// resume checks what earlier transfers left. It then writes the manifest, which also keeps other sites out of the folder.
func (t *transfer) resume(ctx context.Context) error {
	if err := t.noteLostFolder(ctx); err != nil {
		return err
	}
	earlier, damage, err := t.earlierManifest(ctx) // again, now that nobody else can write it
	if err == nil && t.Supervisor != nil {         // the mount may have gone since the mover looked, and the manifest with it
		err = t.folder.CheckMark(ctx)
	}
	if damage != nil && uint64(len(earlier.Blocks)) > t.run.Blocks { // no entry can be trusted, but their number can
		err = cmp.Or(err, notMended(damage, "it has more blocks than the ledger"))
	} else if err == nil {
		err = t.checkLedgerKnows(ctx, earlier, damage)
	}
	if err != nil {
		return err
	}
	maps.Copy(t.menus, earlier.Menus)
	t.guarded = earlier.Guarded()
	t.releases.listed = earlier.Releases
	for _, e := range earlier.Blocks {
		t.entries[e.Block] = e
	}
	for _, e := range earlier.Withdrawn {
		t.withdrawn[e.Block] = e
	}
	for _, e := range slices.Concat(earlier.Blocks, earlier.Withdrawn) {
		t.own[e.File] = damage == nil && !e.Adopted
	}
	for _, name := range earlier.Replaced {
		t.own[name] = damage == nil
	}
	if damage != nil {
		if _, err := t.recordLoss(ctx, t.folder.ManifestLost(nil).After(damage)); err != nil {
			return err
		}
		if err := t.mend(ctx, damage); err != nil {
			return err
		}
	}
	_, err = t.pass(ctx, func(b model.Block) bool { return t.listed(b.Block).State != "" || t.folder.HasOnlyCopy(b) })
	if err == nil { // the ledger has listed all its blocks, so any other entry is damage
		maps.DeleteFunc(t.entries, func(block uint64, _ manifest.Entry) bool { _, exists := t.cuts[block]; return !exists })
	}
	if damage != nil {
		earlier.Recipe = ""
	}
	t.withdrawOutdatedTables(earlier.Recipe)
	t.changed = true
	news, unwritten := t.list(ctx, everyFile)
	if err := cmp.Or(err, unwritten); err != nil {
		return err
	}
	if len(t.lost) > 0 && !t.Free {
		t.Notice("warning: %s had lost or altered the files of blocks %s", t.folder.URL(), archive.RangesText(t.lost))
	}
	if t.Free {
		return t.beginFreeing(ctx, news)
	}
	if t.Supervisor == nil {
		if err := t.folder.At.CheckKeeps(ctx, destination.ManifestName); errors.Is(err, destination.ErrUnfit) {
			t.Notice("warning: %v", err)
		}
	}
	return nil
}

// copyRest copies blocks as they close. Now and then it lists them in the manifest, and frees them.
func (t *transfer) copyRest(ctx context.Context) error {
	checkpoint := func(ctx context.Context, watch int) error {
		t.supervised(t.reportTroubles)
		news, err := t.list(ctx, watch)
		if err != nil {
			return err
		}
		return t.freeListed(ctx, news)
	}
	group, working := errgroup.WithContext(ctx)
	placing, placed := context.WithCancel(working)
	defer placed()
	group.Go(func() error {
		defer placed()
		for {
			done, err := t.pass(working, func(model.Block) bool { return true })
			if done || err != nil {
				return err
			}
			if t.Follow && !pace.Sleep(working, max(pollPeriod, min(10*t.listingTook, longestPoll))) {
				return working.Err()
			}
		}
	})
	group.Go(func() error {
		for t.awaitCheckpoint(placing) {
			if err := checkpoint(working, verify.FilesWatched); err != nil {
				return err
			}
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return checkpoint(ctx, everyFile)
}

func (t *transfer) tell(fn func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	fn()
}
