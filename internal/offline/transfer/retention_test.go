package transfer_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/releasestore/releasetest"
	"valmont.example/kestrel/internal/selection/release"
)

const (
	tinyFiles  = "<ObjectSizeLessThan>8</ObjectSizeLessThan>"
	largeFiles = "<ObjectSizeGreaterThan>100</ObjectSizeGreaterThan>"
	otherRuns  = "<Prefix>run-9/</Prefix>"
)

// remove deletes the files whose keys have some text in them, and gives the bucket a rule. With the filter "hidden" the
// keys may not read the rules.
func (b *bucket) remove(text, filter string) {
	b.Lock()
	defer b.Unlock()
	b.expires, b.filter = filter != "hidden", filter
	maps.DeleteFunc(b.files, func(key string, _ []byte) bool { return strings.Contains(key, text) })
}

// eachRule runs a test for each rule, and for a run that lacks one file, its manifest or everything.
func eachRule(t *testing.T, test func(r rig, b *bucket, vanish func(), isLoss bool)) {
	for filter, isLoss := range map[string]bool{"": false, largeFiles: false, tinyFiles: true, otherRuns: true, "hidden": true} {
		for _, gone := range []string{"a block", "manifest.json", "run-1/"} {
			t.Run(filter+" "+gone, func(t *testing.T) {
				r, b := newRig(t), newBucket(t)
				if gone == "a block" {
					gone = manifest.SiteFile(r.Block(1))
				}
				test(r, b, func() { b.remove(gone, filter) }, isLoss)
			})
		}
	}
}

func TestACommandNotesAFileAsLostUnlessARuleIsKnownToDeleteIt(t *testing.T) {
	eachRule(t, func(r rig, b *bucket, vanish func(), isLoss bool) {
		c := r.config(false)
		c.To = b.url
		r.run(c)
		vanish()
		c.Reader.Ledger, c.Policy = allCopied{c.Reader.Ledger}, &model.TransferStatus{Destinations: []model.DestinationStatus{{URL: c.To}}}
		r.run(c)
		if notes, err := verify.LossNotes(r.Context(), c.To); len(notes) > 0 != isLoss || err != nil {
			r.Errorf("the notes are %v, %v", notes, err)
		}
	})
}

// age moves the run's start back. The bucket's rule deletes files after one day.
func (r rig) age(by time.Duration) {
	r.Edit(func(run *model.RunInfo, blocks []model.Block) []model.Block {
		run.Start = run.Start.Add(-by)
		return blocks
	})
}

// freeWithoutSecondCopy copies the run to a folder and a bucket, and frees a block once files have vanished from the bucket.
func freeWithoutSecondCopy(r rig, b *bucket, vanish func(), isLoss bool) {
	scratch := r.config(false)
	scratch.To = b.url
	r.run(r.config(false))
	r.run(scratch)
	vanish()
	freer, err := r.newFreer([]transfer.Config{r.config(true), scratch})
	r.must(err)
	err = freer.Free(r.Context(), []model.Block{r.Block(1)})
	if len(verify.Losses(err)) > 0 != isLoss || r.Block(1).Freed == nil != isLoss {
		r.Errorf("freeing gives %v", err)
	}
}

// A policy may free blocks later than its second destination expires them.
func TestABlockIsFreedOnceItsSecondCopyHasExpiredButNotOnceItIsLost(t *testing.T) {
	eachRule(t, func(r rig, b *bucket, vanish func(), isLoss bool) {
		r.age(24 * time.Hour)
		freeWithoutSecondCopy(r, b, vanish, isLoss)
	})
}

func TestNoRuleExcusesASecondCopyThatHasGoneBeforeItsTime(t *testing.T) {
	eachRule(t, func(r rig, b *bucket, vanish func(), _ bool) {
		r.age(22 * time.Hour)
		freeWithoutSecondCopy(r, b, vanish, true)
	})
}

func TestNoRuleExcusesTheLossOfAnOnlyCopy(t *testing.T) {
	r, b := newRig(t), newBucket(t)
	result, err := r.toBucket(b, false)
	r.must(err)
	first := r.Block(0)
	first.Freed = &model.Freed{URL: result.URL, Segment: first.Archive.Segment, SHA256: strings.Repeat("0", 64)}
	r.Set(first)
	b.remove(manifest.SiteFile(first), "")
	_, err = r.toBucket(b, false)
	notes, _ := verify.LossNotes(r.Context(), b.url)
	if err == nil || !slices.ContainsFunc(notes, func(note verify.LossNote) bool { return note.OnlyCopy }) {
		t.Errorf("the command gives %v, and leaves the notes %v", err, notes)
	}
}

// A transfer that resumes can take hours to read its files back, and to reach the last block that it frees.
func TestACommandReadsEachFileBackJustBeforeItIsFreed(t *testing.T) {
	r := newRig(t)
	r.want(false, 3, 0, 0)
	c := r.config(true)
	c.Progress = func(p transfer.Progress) {
		if p.Block == 1 {
			r.spoil(1)
		}
	}
	c.Control = trusting{}
	if got, err := transfer.Run(r.Context(), c); err == nil || got.Freed > 0 {
		t.Errorf("%+v, %v", got, err)
	}
}

func TestACommandFreesNothingIntoASitesDestinationThatHasLostAnotherRun(t *testing.T) {
	r := newRig(t)
	r.twoDestinations(3)
	r.must(os.RemoveAll(r.inRun(3, "")))
	c := r.config(true)
	c.Policy = &model.TransferStatus{Destinations: []model.DestinationStatus{{URL: c.To}}}
	if got, err := transfer.Run(r.Context(), c); err == nil || got.Freed > 0 || len(r.notes()) != 1 {
		t.Errorf("%+v, %v, with the notes %v", got, err, r.notes())
	}
}

func TestAReleaseThatHasGoneIsJudgedByItsSize(t *testing.T) {
	r, b := newRig(t), newBucket(t)
	local := releasetest.Seal(t, t.TempDir(), map[string][]byte{"program": make([]byte, 200_000)})
	r.Reader.Releases = releasestore.NewCache(releasestore.CacheConfig{Folder: t.TempDir(), Origin: func(ctx context.Context, _ release.Hash, into *releasestore.Draft) error {
		return local.CopyTo(ctx, into)
	}})
	c := r.config(false).Config
	c.To = b.url
	folder, err := verify.Open(r.Context(), c)
	r.must(err)
	for above, expired := range map[int]bool{131_072: true, 1 << 20: false} {
		b.remove("", fmt.Sprintf("<ObjectSizeGreaterThan>%d</ObjectSizeGreaterThan>", above))
		err := new(verify.Releases).ReadBack(r.Context(), folder, local.Hash(), true)
		if errors.Is(err, verify.ErrExpired) != expired || len(verify.Losses(err)) > 0 == expired {
			t.Errorf("under a rule for files of over %d bytes it gives %v", above, err)
		}
	}
}

func TestARunThatIsBeingCopiedAgainAfterItExpiredHoldsUpNoFreeing(t *testing.T) {
	r, b := newRig(t), newBucket(t)
	r.age(24 * time.Hour)
	scratch := r.config(false)
	scratch.To = b.url
	r.run(r.config(false))
	r.run(scratch)
	begun, err := manifest.New(r.manifest().Run, false).Encode()
	r.must(err)
	b.remove("run-1/", "")
	b.Lock()
	b.files["run-1/manifest.json"] = begun
	b.Unlock()
	freer, err := r.newFreer([]transfer.Config{r.config(true), scratch})
	r.must(err)
	r.must(freer.Free(r.Context(), []model.Block{r.Block(1)}))
}
