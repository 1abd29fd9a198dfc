package transfer_test

import (
	"os"
	"testing"

	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/proto/model"
)

func (r rig) notes() []transfer.LossNote {
	notes, err := transfer.LossNotes(r.Context(), "file://"+r.to)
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
