package transfer_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/releasestore/releasetest"
	"valmont.example/kestrel/internal/selection/release"
)

// withCopiedRuns lists further runs up to last, which every destination is said to have, and then two that none has.
type withCopiedRuns struct {
	archive.Ledger
	last ids.Run
}

func (l withCopiedRuns) Runs(ctx context.Context) ([]model.RunInfo, error) {
	runs, err := l.Ledger.Runs(ctx)
	for other := runs[0]; other.Number < l.last+2; runs = append(runs, other) {
		other.Number, other.Complete, other.CopiedBlocks = other.Number+1, other.Blocks, new(other.Blocks)
	}
	runs[l.last].CopiedBlocks, runs[l.last+1].CopiedBlocks = nil, new(uint64)
	return runs, err
}

// twoDestinations copies the run as archives and as tables, and gives both destinations further runs up to last.
// free frees a block with a new Freer, as a mover does for each run.
func (r rig) twoDestinations(last ids.Run) (second rig, free func(block int) error) {
	second, tables := r.tables()
	r.run(r.config(false))
	r.run(tables)
	for run := ids.Run(2); run <= last; run++ {
		for _, place := range []rig{r, second} {
			r.must(os.CopyFS(place.inRun(run, ""), os.DirFS(place.path(""))))
		}
	}
	r.Reader.Ledger = withCopiedRuns{r.Reader.Ledger, last}
	configs := []transfer.Config{r.config(true), tables}
	configs[0].Roll, configs[1].Roll = &verify.Roll{}, &verify.Roll{}
	return second, func(block int) error {
		freer, err := r.newFreer(configs)
		r.must(err)
		return freer.Free(r.Context(), []model.Block{r.Block(block)})
	}
}

func (r rig) inRun(run ids.Run, name string) string {
	return filepath.Join(r.to, fmt.Sprint("run-", run), name)
}

func TestNothingIsFreedOnceASecondDestinationHasLostFilesOfAnotherRun(t *testing.T) {
	for name, damage := range map[string]func(folder, file string) error{
		"the whole run": func(folder, _ string) error { return os.RemoveAll(folder) },
		"the manifest":  func(folder, _ string) error { return os.Remove(filepath.Join(folder, "manifest.json")) },
		"one file":      func(_, file string) error { return os.Remove(file) },
		"a file's end":  func(_, file string) error { return os.Truncate(file, 1) },
		"a file's bytes": func(_, file string) error {
			data, err := os.ReadFile(file)
			return errors.Join(err, os.WriteFile(file, make([]byte, len(data)), 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			second, free := r.twoDestinations(3)
			r.must(free(0))
			r.must(damage(second.inRun(2, ""), second.inRun(2, second.manifest().Blocks[1].File)))
			err := free(1)
			if loss, ok := errors.AsType[*verify.LossError](err); !ok || loss.To != "file://"+second.to || loss.Run != 2 || !loss.Blocks.Has(1) || r.Block(1).Freed != nil {
				t.Errorf("the next batch gives %v", err)
			}
		})
	}
}

// rewriteManifest changes the manifest in a run's folder, and keeps it sound.
func (r rig) rewriteManifest(run ids.Run, change func(*manifest.Manifest)) {
	m := r.manifest()
	change(&m)
	text, err := m.Encode()
	r.must(errors.Join(err, os.WriteFile(r.inRun(run, "manifest.json"), text, 0o600)))
}

// withFlags says that each run's flags have changed once, and whether the movers have brought that to every destination.
type withFlags struct {
	archive.Ledger
	brought bool
}

func (l withFlags) Runs(ctx context.Context) ([]model.RunInfo, error) {
	runs, err := l.Ledger.Runs(ctx)
	for i := range runs {
		runs[i].Flags.Changes, runs[i].Transferred = 1, l.brought
	}
	return runs, err
}

func TestAManifestThatHasGoneBackToEarlierFlagsIsALoss(t *testing.T) {
	r := newRig(t)
	second, free := r.twoDestinations(2)
	ledger := r.Reader.Ledger
	r.Reader.Ledger = withFlags{ledger, false}
	r.must(free(0))
	r.Reader.Ledger = withFlags{ledger, true}
	for _, place := range []rig{r, second} {
		place.rewriteManifest(2, func(m *manifest.Manifest) { m.Run.Flags.Changes = 1 })
	}
	r.must(free(1))
	r.rewriteManifest(2, func(*manifest.Manifest) {})
	if losses := verify.Losses(verify.Confirmed(t.Context(), free(2))); len(losses) != 1 || losses[0].Run != 2 || losses[0].File != "manifest.json" {
		t.Errorf("the losses are %v", losses)
	}
}

func TestTheChecksOfEarlierRunsFindALostReleaseOrManifest(t *testing.T) {
	local := releasetest.Seal(t, t.TempDir(), map[string][]byte{"program": make([]byte, 2000)})
	name, cut := releasestore.TarName(local.Hash()), func(path string) error { return os.Truncate(path, 700) }
	for what, c := range map[string]struct {
		file   string
		damage func(path string) error
	}{"a release has gone": {name, os.Remove}, "a release is cut short": {name, cut}, "the manifest is cut short": {"manifest.json", cut}} {
		t.Run(what, func(t *testing.T) {
			r := newRig(t)
			_, free := r.twoDestinations(2)
			cache := releasestore.NewCache(releasestore.CacheConfig{Folder: t.TempDir(), Origin: func(ctx context.Context, _ release.Hash, into *releasestore.Draft) error {
				return local.CopyTo(ctx, into)
			}})
			var tar bytes.Buffer
			r.must(cache.WriteTar(t.Context(), local.Hash(), &tar))
			r.must(os.WriteFile(r.inRun(2, name), tar.Bytes(), 0o600))
			r.rewriteManifest(2, func(m *manifest.Manifest) { m.Releases = map[release.Hash]string{local.Hash(): name} })
			r.must(free(0))
			r.must(c.damage(r.inRun(2, c.file)))
			if losses := verify.Losses(verify.Confirmed(t.Context(), free(1))); len(losses) != 1 || losses[0].Run != 2 || losses[0].File != c.file {
				t.Errorf("the losses are %v", losses)
			}
		})
	}
}

func TestAllLostRunsAreFoundAtOnce(t *testing.T) {
	r := newRig(t)
	second, free := r.twoDestinations(100)
	for run := range ids.Run(80) {
		r.must(os.RemoveAll(second.inRun(run+2, "")))
	}
	if losses := verify.Losses(free(0)); len(losses) != 80 {
		t.Errorf("%d of 80 lost runs are found", len(losses))
	}
}

// A batch lists 64 folders, so two must find any file among 100 runs, even if each is of another Freer.
func TestASingleLostFileIsFoundWithinOneRoundOfTheFolders(t *testing.T) {
	r := newRig(t)
	_, free := r.twoDestinations(100)
	for _, run := range []ids.Run{2, 35, 70, 100} {
		file := r.inRun(run, r.manifest().Blocks[2].File)
		r.must(os.Rename(file, file+".away"))
		if losses := verify.Losses(errors.Join(free(0), free(0))); len(losses) == 0 || losses[0].Run != run {
			t.Errorf("a loss in run %d gives %v", run, losses)
		}
		r.must(os.Rename(file+".away", file))
	}
}

func TestADestinationThatHasGoneBackToASnapshotHasLostTheLaterBlocks(t *testing.T) {
	r := newRig(t)
	snapshot, tables := r.tables()
	whole := r.Block(2)
	r.Set(model.Block{BlockCut: whole.BlockCut, Run: whole.Run, State: model.Open})
	ctx, stop := context.WithCancel(r.Context())
	defer stop()
	run, err := r.Reader.Run(ctx, 1)
	r.must(err)
	tables.Follow, tables.Supervisor = true, stopAtThree{supervisor{run: run}, stop}
	_, _ = transfer.Run(ctx, tables) // it ends because it is stopped
	r.Set(whole)

	second, free := r.twoDestinations(3)
	r.must(free(0))
	r.must(errors.Join(os.RemoveAll(second.inRun(2, "")), os.Rename(snapshot.path(""), second.inRun(2, ""))))
	if losses := verify.Losses(free(1)); len(losses) != 1 || losses[0].Blocks.Len() != 1 || !losses[0].Blocks.Has(2) {
		t.Errorf("the losses are %v", losses)
	}
}

// stopAtThree ends a transfer once it has listed three blocks.
type stopAtThree struct {
	supervisor
	stop func()
}

func (s stopAtThree) Listed(_ context.Context, m manifest.Manifest) {
	if len(m.Blocks) == 3 {
		s.stop()
	}
}

func TestASecondBucketThatIsSetToDeleteItsFilesNeedNotKeepEarlierRuns(t *testing.T) {
	r, b := newRig(t), newBucket(t)
	home, scratch := r.config(false), r.config(false)
	scratch.To = b.url
	r.run(home)
	r.run(scratch)
	r.must(os.CopyFS(r.inRun(2, ""), os.DirFS(r.path(""))))
	r.Reader.Ledger = withCopiedRuns{r.Reader.Ledger, 2}
	home.Free, home.Roll, scratch.Roll = true, &verify.Roll{}, &verify.Roll{}
	for _, expires := range []bool{false, true} {
		b.Lock()
		b.expires = expires
		b.Unlock()
		freer, err := r.newFreer([]transfer.Config{home, scratch})
		r.must(err)
		if err := freer.Free(r.Context(), []model.Block{r.Block(0)}); (err == nil) != expires {
			t.Errorf("the bucket has a rule: %v; freeing gives %v", expires, err)
		}
	}
}

func TestAFullCheckIsAsOldAsItsFirstListing(t *testing.T) {
	r := newRig(t)
	r.twoDestinations(100)
	c, began := r.config(true), time.Now()
	c.Roll = &verify.Roll{}
	freer, err := r.newFreer([]transfer.Config{c})
	r.must(err)
	if r.must(freer.Free(r.Context(), []model.Block{r.Block(0)})); !c.Roll.FullCheck.IsZero() {
		t.Error("64 of 99 folders count as a full check")
	}
	between := time.Now()
	if r.must(freer.Free(r.Context(), []model.Block{r.Block(1)})); c.Roll.FullCheck.Before(began) || c.Roll.FullCheck.After(between) {
		t.Errorf("a round from %v counts as of %v", began, c.Roll.FullCheck)
	}
}
