package mover

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/export"
	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
)

// A job that has failed rests for a quarter of the time that it has been failing, within these limits.
const leastRest, mostRest = time.Second, 10 * time.Minute

// surelyHeld is well short of the silence after which control gives the turn to another mover.
const surelyHeld = 4 * syncPeriod

func restAfterFailing(since time.Time) time.Duration {
	return min(max(time.Since(since)/4, leastRest), mostRest)
}

// job copies one run to one destination, in as many attempts as that takes. It is the transfer.Supervisor of each attempt.
// The turn's mutex guards its fields. Reports share its sets, so those are replaced and never changed.
type job struct {
	turn   *turn
	number ids.Run
	to     site.Destination

	run      model.RunInfo // as control last described it
	has      model.RunCopy // as control is to record it
	unlisted ids.Set       // blocks that have been read back, and that no manifest lists yet
	hasLost  bool          // the destination has lost one of the run's files, so the next attempt reads all of them back

	// These are by the files' names. refusals counts the hook's failed calls.
	refusals          map[string]int
	releasesAnnounced map[string]bool

	stop         context.CancelFunc // nil unless an attempt is under way
	hook         *hook              // of that attempt; nil if the site has no hook
	resumed      bool               // that attempt has written a manifest
	copied       bool               // that attempt has only the hook's calls left
	lossRecorded bool               // control has recorded a loss that that attempt found
	failingSince time.Time          // when the first attempt ended that no progress has followed
	notBefore    time.Time
	lastFailure  error // with which that or a later attempt ended
	obstacle     error // that the present attempt has met
}

// newJob begins from control's record, less what this mover knows to be lost.
func (t *turn) newJob(work nodeapi.RunWork, to site.Destination) *job {
	j := &job{turn: t, number: work.Run.Number, to: to, has: work.Copies[to.URL], refusals: map[string]int{}, releasesAnnounced: map[string]bool{}}
	for _, loss := range t.mover.losses.unrecorded() {
		if loss.Run == j.number && loss.To == to.URL {
			j.has = j.has.Losing(loss.Blocks)
		}
	}
	j.hasLost = len(j.has.Lost) > 0
	return j
}

// hasWork reports whether an attempt would have anything to do now.
func (j *job) hasWork() bool {
	if j.run.Drained {
		return !j.has.Done(j.run)
	}
	return j.lacksCopies()
}

// lacksCopies reports whether there is more to do than to call the hook.
func (j *job) lacksCopies() bool { return j.lacksBlocks() || j.has.LacksFlags(j.run) }

func (j *job) lacksBlocks() bool {
	copied := j.has.Current(j.run.Revisions).Len()
	if j.stop != nil {
		copied += j.unlisted.Len()
	}
	return copied < j.run.Complete+j.run.Damaged
}

// owesProgress is false if a job's work is only flags that wait for the next manifest of an attempt that is under way.
func (j *job) owesProgress() bool {
	return j.run.Drained || j.lacksBlocks() || j.stop == nil || !j.resumed
}

// idle reports whether an attempt only waits for stage two, which may take days.
func (j *job) idle() bool {
	return len(j.unlisted) == 0 && !j.hasWork() && (j.hook == nil || len(j.has.Current(j.run.Revisions).Minus(j.has.Announced)) == 0)
}

// yieldsTo reports whether an attempt is to make room for another job. It does if it is idle. It also does if it only waits
// for the hook, which may hang, and the other job has something to copy.
func (j *job) yieldsTo(other *job) bool {
	return j.idle() || len(j.unlisted) == 0 && j.hook != nil && j.resumed && !j.lacksCopies() && other.lacksCopies()
}

func (j *job) trouble() error {
	if j.hasWork() && j.lastFailure != nil {
		return j.lastFailure
	} else if j.hook != nil {
		return cmp.Or(j.obstacle, j.hook.failure)
	}
	return j.obstacle
}

// progressed notes that the job has done something that it had not done before.
func (j *job) progressed() {
	j.failingSince, j.lastFailure = time.Time{}, nil
	delete(j.turn.waitingSince, j.to.URL)
}

// start begins an attempt.
func (j *job) start() {
	ctx, stop := context.WithCancel(j.turn.ctx)
	j.stop, j.unlisted, j.resumed, j.copied, j.lossRecorded = stop, nil, false, false, false
	if len(j.turn.policy.OnFile) > 0 {
		j.hook = newHook(j)
	}
	j.turn.working.Go(func() {
		defer stop()
		err := j.attempt(ctx)
		log := j.turn.mover.Log.With("run", j.number, "to", j.to.URL)
		if err == nil {
			log.Info("the run is transferred")
		} else if ctx.Err() == nil {
			log.Warn("the transfer failed, and will be tried again", "error", err)
		}
		j.turn.locked(func() { j.ended(err, ctx.Err() != nil) })
	})
}

// ended notes the outcome of an attempt. Even one that succeeded is followed by a rest, in case it has left work.
func (j *job) ended(err error, stopped bool) {
	j.stop, j.hook, j.obstacle, j.unlisted = nil, nil, nil, nil
	if stopped {
		return
	}
	j.has.Finished, j.lastFailure = err == nil, err
	j.failingSince = cmp.Or(j.failingSince, time.Now())
	j.notBefore = time.Now().Add(restAfterFailing(j.failingSince))
}

// attempt follows the run to its end, and has the hook called for its files.
func (j *job) attempt(ctx context.Context) error {
	if err := j.turn.identify(ctx, j.to.URL); err != nil {
		return err
	}
	c := transfer.Config{Config: j.turn.config(j.number, j.to), Follow: true, Supervisor: j, Progress: j.placed, SiteVersion: j.turn.mover.SiteVersion}
	if c.Tables {
		maker, discard, err := j.newMaker(ctx, c)
		if err != nil {
			return err
		}
		defer discard()
		c.Maker, c.Recipe = maker, recipeOf(j.to)
	}
	copyRun := func() error {
		_, err := transfer.Run(ctx, c)
		j.turn.locked(func() { j.copied = err == nil })
		return err
	}
	if j.hook == nil {
		return copyRun()
	}
	return j.hook.accompany(ctx, copyRun)
}

// recipeOf stands for all that the policy says of the contents of a destination's tables.
func recipeOf(to site.Destination) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %v", to.Format, to.Stream, slices.Sorted(slices.Values(to.Columns)), to.Payloads))
	return hex.EncodeToString(sum[:8])
}

// newMaker returns a maker of the job's tables, and a function that closes it and removes its folder.
func (j *job) newMaker(ctx context.Context, c transfer.Config) (_ *export.Maker, discard func(), err error) {
	config := export.Config{Reader: c.Reader, Run: c.Run, Workers: c.Workers, Format: export.Format(j.to.Format), Stream: j.to.Stream, Columns: j.to.Columns}
	config.Notice = func(text string) { c.Notice("%s", text) }
	if j.to.Payloads {
		detector, err := c.Reader.Detector(ctx, c.Run)
		if err != nil {
			return nil, nil, err
		}
		for board := range detector.Boards {
			config.Payloads = append(config.Payloads, board)
		}
	}
	scratch := j.turn.mover.Scratch
	if err = os.MkdirAll(scratch, 0o750); err == nil {
		config.Dir, err = os.MkdirTemp(scratch, "")
	}
	if err != nil {
		return nil, nil, err
	}
	maker, err := export.NewMaker(ctx, config)
	if err != nil {
		return nil, nil, errors.Join(err, os.RemoveAll(config.Dir))
	}
	return maker, func() {
		maker.Close()
		_ = os.RemoveAll(config.Dir) // the mover's next start removes what this cannot
	}, nil
}

// placed is called for each block whose file an attempt has found or put at the destination.
func (j *job) placed(p transfer.Progress) {
	j.turn.mu.Lock()
	defer j.turn.mu.Unlock()
	block := ids.Of(ids.One(p.Block))
	j.has.Lost = j.has.Lost.Minus(block)
	if !p.Resumed {
		j.has.Announced = j.has.Announced.Minus(block) // the file is new
	}
	if !j.has.Current(j.run.Revisions).Has(p.Block) {
		if j.resumed || j.to.Format == "" { // a table that is found and not on record may yet be made again
			j.unlisted = with(j.unlisted, p.Block)
		}
		j.progressed()
	}
}

// with returns a copy of a set, with one more block.
func with(blocks ids.Set, block uint64) ids.Set {
	blocks = blocks.Clone()
	blocks.Add(ids.One(block))
	return blocks
}

// ConfirmTurn is as in transfer.Supervisor. It waits for control's answer to the next report, which also brings the
// run's description up to date.
func (j *job) ConfirmTurn(ctx context.Context) error {
	confirmed := make(chan struct{})
	j.turn.locked(func() { j.turn.unconfirmed = append(j.turn.unconfirmed, confirmed) })
	j.turn.mover.news.Ask()
	select {
	case <-confirmed:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// confirmLately is ConfirmTurn, unless control has confirmed the turn too recently to have taken this mover for dead.
func (j *job) confirmLately(ctx context.Context) error {
	var heldAt time.Time
	if j.turn.locked(func() { heldAt = j.turn.heldAt }); time.Since(heldAt) < surelyHeld && !pace.SuspendedSince(heldAt) {
		return ctx.Err()
	}
	return j.ConfirmTurn(ctx)
}

// Run is as in transfer.Supervisor.
func (j *job) Run() (run model.RunInfo) {
	j.turn.locked(func() { run = j.run })
	return run
}

// Verified is as in transfer.Supervisor.
func (j *job) Verified(block uint64) (verified bool) {
	j.turn.locked(func() { verified = j.has.Complete.Has(block) && !j.hasLost })
	return verified
}

// OnRecord is as in transfer.Supervisor.
func (j *job) OnRecord(block uint64) (is bool) {
	j.turn.locked(func() { is = j.has.Complete.Has(block) || j.has.Damaged.Has(block) })
	return is
}

// Troubled is as in transfer.Supervisor.
func (j *job) Troubled(err error) { j.turn.locked(func() { j.obstacle = err }) }

// Listed is as in transfer.Supervisor.
func (j *job) Listed(ctx context.Context, m manifest.Manifest) {
	var complete, damaged ids.Set
	for _, e := range m.Blocks {
		if e.State == model.Complete {
			complete.Add(ids.One(e.Block))
		} else {
			damaged.Add(ids.One(e.Block))
		}
	}
	// An attempt's first manifest has every complete block of the one that it found, apart from those that Lost was told of.
	// If it lacks others, the earlier manifest has gone. That needs no second look, since the attempt has the lock and saw the mark.
	var dropped ids.Set
	j.turn.locked(func() {
		if !j.resumed {
			dropped = j.has.Complete.Minus(complete)
		}
	})
	if len(dropped) > 0 {
		j.noteDropped(ctx, dropped)
	}
	j.turn.mu.Lock()
	defer j.turn.mu.Unlock()
	j.has.Complete, j.has.Damaged = complete.Minus(j.has.Lost), damaged.Minus(j.has.Lost)
	j.has.Revisions, j.has.Finished, j.resumed = m.Run.Revisions, false, true
	j.has.Flags = m.Run.Flags.Edition()
	j.unlisted = j.unlisted.Minus(complete).Minus(damaged)
	if j.hook != nil {
		j.hook.take(m)
	}
}

// noteDropped reports the blocks that have gone with a manifest as lost, unless they are known to have expired.
func (j *job) noteDropped(ctx context.Context, blocks ids.Set) {
	if folder, err := verify.Open(ctx, j.turn.config(j.number, j.to)); err == nil {
		if expired, _ := folder.ExpiredWithManifest(ctx, blocks); expired {
			return
		}
	}
	j.Lost(ctx, &verify.LossError{To: j.to.URL, Run: j.number, Folder: j.folderURL(), File: destination.ManifestName, Blocks: blocks})
}

// folderURL is that of the run's folder at the destination.
func (j *job) folderURL() string {
	folder, err := manifest.RunFolder(j.to.URL, j.number)
	if err != nil { // the site file's check has passed, so this cannot happen
		return j.to.URL
	}
	return folder.URL()
}

// Suspect is as in transfer.Supervisor.
func (j *job) Suspect() (resolved func()) { return j.turn.mover.losses.suspect() }

// Lost is as in transfer.Supervisor. An attempt waits only for its first loss, which is enough to stop all freeing.
func (j *job) Lost(ctx context.Context, loss *verify.LossError) {
	if loss.To != j.to.URL {
		j.turn.reportLoss(loss)
		return
	}
	var recorded <-chan struct{}
	var known bool
	if j.turn.locked(func() { recorded, known = j.noteLoss(loss), j.lossRecorded }); known || recorded == nil {
		return
	}
	select {
	case <-recorded:
		j.turn.locked(func() { j.lossRecorded = true })
	case <-ctx.Done():
	}
}

// noteLoss has a loss reported, and returns a channel as losses.add does. It returns nil for blocks that are already known
// to be lost, since every attempt finds a lost only copy again.
func (j *job) noteLoss(loss *verify.LossError) (recorded <-chan struct{}) {
	if loss.File != "" || len(loss.Blocks.Minus(j.has.Lost)) > 0 {
		recorded = j.turn.mover.losses.add(loss)
	}
	j.has, j.hasLost = j.has.Losing(loss.Blocks), true
	return recorded
}
