package transfer_test

import (
	"context"
	"os"
	"testing"

	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
)

func (r rig) notes() []verify.LossNote {
	notes, err := verify.LossNotes(r.Context(), "file://"+r.to)
	r.must(err)
	return notes
}

func TestALossThatACommandHasFoundIsRemembered(t *testing.T) {
	r := newRig(t)
	r.want(false, 3, 0, 0)
	r.spoil(2)
	r.want(false, 1, 2, 0)
	r.want(false, 0, 3, 0)
	if r.wantRefused("has lost or altered the file of block 2"); r.Block(0).Freed != nil {
		t.Error("a block is freed")
	}
	if r.want(true, 0, 3, 3); len(r.notes()) > 0 {
		t.Error("the note outlasts the operator's word")
	}
}

func TestALossAtTheSitesDestinationIsLeftForAMover(t *testing.T) {
	r := newRig(t)
	r.want(false, 3, 0, 0)
	r.spoil(2)
	c := r.config(true)
	c.Policy = &model.TransferStatus{Destinations: []model.DestinationStatus{{URL: c.To}}}
	for range 3 {
		if got, err := transfer.Run(r.Context(), c); err == nil || got.Freed > 0 {
			t.Fatalf("%+v, %v", got, err)
		}
	}
	if notes := r.notes(); len(notes) != 1 || notes[0].Run != 1 || !notes[0].Blocks.Has(2) {
		t.Errorf("the notes are %v", notes)
	}
}

func TestTheNoteOfAnOnlyCopyStaysUntilTheCopyIsBack(t *testing.T) {
	r := newRig(t)
	r.want(true, 3, 0, 3)
	file := r.path(r.manifest().Blocks[1].File)
	intact := r.read(file)
	r.spoil(1)
	for range 2 {
		r.wantRefused("lost or altered")
		if notes := r.notes(); len(notes) != 1 || !notes[0].OnlyCopy {
			t.Fatalf("the notes are %v", notes)
		}
	}
	r.must(os.WriteFile(file, intact, 0o600))
	if r.run(r.config(true)); len(r.notes()) > 0 {
		t.Errorf("the notes are %v", r.notes())
	}
}

// allCopied is a ledger by which movers have copied every run.
type allCopied struct{ archive.Ledger }

func (l allCopied) Runs(ctx context.Context) ([]model.RunInfo, error) {
	runs, err := l.Ledger.Runs(ctx)
	for i := range runs {
		runs[i].Complete, runs[i].CopiedBlocks = runs[i].Blocks, new(runs[i].Blocks)
	}
	return runs, err
}

func TestACommandNotesALostFolderBeforeItCopiesItAgain(t *testing.T) {
	r := newRig(t)
	r.want(false, 3, 0, 0)
	c := r.config(false)
	c.Reader.Ledger = allCopied{c.Reader.Ledger}
	policy := &model.TransferStatus{Destinations: []model.DestinationStatus{{URL: c.To}}}
	for _, step := range []struct {
		policy *model.TransferStatus
		purged bool
		notes  int
	}{{policy, false, 0}, {nil, true, 0}, {policy, true, 1}} {
		if c.Policy = step.policy; step.purged {
			r.must(os.RemoveAll(r.path("")))
		}
		if r.run(c); len(r.notes()) != step.notes {
			t.Errorf("%+v leaves the notes %v", step, r.notes())
		}
	}
}

func TestACommandCopiesARunAgainIntoABucketThatHasLostIt(t *testing.T) {
	r := newRig(t)
	c := r.config(false)
	c.Reader.Ledger, c.To = allCopied{c.Reader.Ledger}, newBucket(t).url
	c.Policy = &model.TransferStatus{Destinations: []model.DestinationStatus{{URL: c.To}}}
	r.run(c)
	if notes, err := verify.LossNotes(r.Context(), c.To); len(notes) != 1 {
		t.Errorf("the notes are %v, %v", notes, err)
	}
}

func TestARunThatABucketHasExpiredIsNoLoss(t *testing.T) {
	r, b := newRig(t), newBucket(t)
	b.Lock()
	b.expires = true
	b.Unlock()
	c := r.config(false)
	c.Reader.Ledger, c.To = allCopied{c.Reader.Ledger}, b.url
	c.Policy = &model.TransferStatus{Destinations: []model.DestinationStatus{{URL: c.To}}}
	r.run(c)
	if notes, err := verify.LossNotes(r.Context(), c.To); len(notes) > 0 || err != nil {
		t.Errorf("the notes are %v, %v", notes, err)
	}
}
