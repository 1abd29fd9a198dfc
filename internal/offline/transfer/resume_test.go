package transfer_test

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/proto/model"
)

func (r rig) setDrained(drained bool) {
	r.Edit(func(run *model.RunInfo, blocks []model.Block) []model.Block {
		run.Drained = drained
		return blocks
	})
}

// follow starts a following transfer, and returns what waits for its end.
func (r rig) follow(ctx context.Context, free bool) (wait func() error) {
	c, ended := r.config(free), make(chan error, 1)
	c.Follow = true
	go func() {
		_, err := transfer.Run(ctx, c)
		ended <- err
	}()
	return func() error { return <-ended }
}

func (r rig) await(what string, holds func() bool) {
	r.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatal("gave up waiting for", what)
		}
	}
}

func (r rig) awaitListed(blocks int) {
	r.Helper()
	r.await("the manifest", func() bool {
		_, err := os.Stat(r.path("manifest.json"))
		return err == nil && len(r.manifest().Blocks) == blocks
	})
}

func TestAnUnfinishedCopyIsReadBackWhenItResumes(t *testing.T) {
	r := newRig(t)
	r.want(false, 3, 0, 0)
	m := r.manifest()
	m.Complete, m.Menus[m.Run.Menu] = false, "garbled"
	text, _ := json.Marshal(m)
	r.must(os.WriteFile(r.path("manifest.json"), text, 0o600))
	r.spoil(1)
	r.want(false, 1, 2, 0)
	if m := r.manifest(); !m.Complete || m.Menus[m.Run.Menu] == "garbled" {
		t.Errorf("the manifest is %+v", m)
	}
}

func TestNothingMoreIsFreedWhereFreedFilesHaveVanished(t *testing.T) {
	for name, vanish := range map[string]func(rig){
		"all":      func(r rig) { r.must(os.RemoveAll(r.to)) },
		"one":      func(r rig) { r.must(os.Remove(r.path(r.manifest().Blocks[1].File))) },
		"one byte": func(r rig) { r.spoil(1) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			late := r.WriteOff(t, 0)
			r.want(true, 3, 0, 2)
			vanish(r)
			r.Set(late)
			for range 2 {
				r.wantRefused("nothing more was freed")
			}
			listsLost := slices.ContainsFunc(r.manifest().Blocks, func(e manifest.Entry) bool { return e.Block == 1 })
			if r.Block(0).Freed != nil || r.manifest().Complete || listsLost {
				t.Errorf("block 0 is freed to %v, and the manifest is %+v", r.Block(0).Freed, r.manifest())
			}
			r.to = t.TempDir()
			if r.wantRefused("block 1: the stores no longer have its events"); r.Block(0).Freed == nil {
				t.Error("the lost block keeps the rest from being freed to another place")
			}
		})
	}
}

func TestFilesThatVanishDuringATransferStopIt(t *testing.T) {
	r := newRig(t)
	late := r.Block(2)
	r.Reopen(2)
	r.setDrained(false)
	wait := r.follow(t.Context(), true)
	r.await("the freeing", func() bool { return r.Block(0).Freed != nil && r.Block(1).Freed != nil })
	r.must(os.Remove(r.path(r.manifest().Blocks[0].File)))
	r.Set(late)
	if err := wait(); err == nil || !strings.Contains(err.Error(), "files of blocks 0,") || r.Block(2).Freed != nil {
		t.Errorf("block 2 is freed to %v, with the error %v", r.Block(2).Freed, err)
	}
}

// secondRun shows the rig's run a second time, as run 2, with nothing freed.
type secondRun struct{ archive.Ledger }

func (s secondRun) Runs(ctx context.Context) ([]model.RunInfo, error) {
	runs, err := s.Ledger.Runs(ctx)
	runs = append(runs, runs[0])
	runs[1].Number = 2
	return runs, err
}

func TestNothingIsFreedBesideARunThatHasVanished(t *testing.T) {
	r := newRig(t)
	r.want(true, 3, 0, 3)
	r.must(os.RemoveAll(r.path("")))
	r.Reader.Ledger = secondRun{r.Reader.Ledger}
	c := r.config(true)
	c.Run = 2
	if _, err := transfer.Run(t.Context(), c); err == nil || !strings.Contains(err.Error(), "blocks 0-2 of run 1") {
		t.Error(err)
	}
}

func TestTheManifestFollowsABlockThatALateResultChanges(t *testing.T) {
	r := newRig(t)
	whole := r.WriteOff(t, 1)
	r.want(false, 3, 0, 0)
	damaged := r.Block(1)
	r.Reopen(1)
	r.setDrained(false)
	wait := r.follow(t.Context(), true)
	r.awaitListed(3)
	if m := r.manifest(); m.Complete || len(m.Pending) != 1 || m.Pending[0] != whole.BlockCut {
		t.Errorf("with block 1 open again, the manifest is %+v", m)
	}
	r.Set(damaged)
	r.awaitListed(4)
	r.Set(whole)
	r.setDrained(true)
	r.must(wait())
	if m := r.manifest(); !m.Complete || m.Blocks[1].Saved != whole.Counts.Saved || m.Blocks[1].File != destination.FileName(whole.Archive.Segment) || r.Block(1).Freed == nil {
		t.Errorf("in the end the manifest is %+v", m)
	}
}

func TestAFileOutlivesItsBlockOnTheStores(t *testing.T) {
	r := newRig(t)
	r.want(false, 3, 0, 0)
	before, b := r.manifest().Blocks[1], r.Block(1)
	b.State, b.Gone, b.Archive = model.Damaged, ids.Of(b.Range()), &model.Source{Segment: b.Archive.Segment}
	r.Set(b)
	r.want(false, 0, 3, 0)
	if after := r.manifest().Blocks[1]; after.State != model.Complete || after.SHA256 != before.SHA256 || len(after.Record.Gone) > 0 {
		t.Errorf("the entry was %+v, and is %+v", before, after)
	}
}

func TestAWholeFileIsNotReplacedByWhatTheStoresHaveSalvaged(t *testing.T) {
	r := newRig(t)
	r.want(false, 3, 0, 0)
	before := r.manifest().Blocks[1]
	r.WriteOff(t, 1)
	r.want(false, 0, 3, 0)
	if after := r.manifest().Blocks[1]; after.State != model.Complete || after.File != before.File || len(after.Record.Gone) > 0 {
		t.Errorf("the entry was %+v, and is %+v", before, after)
	}
}

func TestASecondTransferIsRefusedBeforeItWritesOrFrees(t *testing.T) {
	r := newRig(t)
	r.setDrained(false)
	ctx, stop := context.WithCancel(t.Context())
	wait := r.follow(ctx, false)
	r.awaitListed(4)
	if err := r.follow(t.Context(), true)(); !errors.Is(err, destination.ErrBusy) || r.Block(0).Freed != nil {
		t.Errorf("the second gave %v", err)
	}
	stop()
	_ = wait()
	r.setDrained(true)
	r.want(true, 0, 3, 3)
}

func TestNothingOfAnEarlierManifestIsTakenOnTrust(t *testing.T) {
	r := newRig(t)
	r.want(false, 3, 0, 0)
	good, damaged := r.manifest(), r.manifest()
	damaged.Menus[damaged.Run.Menu] = "field_tesla: 3"
	damaged.Blocks = append(damaged.Blocks, manifest.Entry{Block: 67, State: model.Complete})
	text, err := json.Marshal(damaged)
	r.must(err)
	r.must(os.WriteFile(r.path("manifest.json"), text, 0o600))
	r.want(false, 0, 3, 0)
	if got := r.manifest(); !maps.Equal(got.Menus, good.Menus) || len(got.Blocks) != len(good.Blocks) {
		t.Errorf("the manifest has %d blocks, and the menus %.20q", len(got.Blocks), got.Menus)
	}
}
