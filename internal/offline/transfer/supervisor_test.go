package transfer_test

import (
	"context"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
)

// supervisor stands in for a mover.
type supervisor struct {
	run      model.RunInfo
	confirms *int // if set, how many more times the turn holds
	recorded ids.Set
	lost     func() // if set, it is called for each loss
}

func (s supervisor) ConfirmTurn(context.Context) error {
	if s.confirms != nil {
		if *s.confirms--; *s.confirms < 0 {
			return context.Canceled
		}
	}
	return nil
}

func (s supervisor) Run() model.RunInfo                      { return s.run }
func (s supervisor) Verified(block uint64) bool              { return s.recorded.Has(block) }
func (s supervisor) OnRecord(block uint64) bool              { return s.recorded.Has(block) }
func (supervisor) Listed(context.Context, manifest.Manifest) {}
func (supervisor) Suspect() func()                           { return func() {} }
func (supervisor) Troubled(error)                            {}

func (s supervisor) Lost(context.Context, *verify.LossError) {
	if s.lost != nil {
		s.lost()
	}
}

func TestAListedTableIsMadeAgainOnlyForAnotherRecipe(t *testing.T) {
	r, c := newRig(t).tables()
	c.Recipe = "narrow"
	r.run(c)
	c.Supervisor = supervisor{run: r.manifest().Run} // its predecessor died before control had heard of the tables
	if got := r.run(c); got.Copied != 0 || !r.manifest().Complete {
		t.Errorf("%+v, want all tables kept", got)
	}
	c.Recipe = "wide"
	if got := r.run(c); got.Copied != 4 || !r.manifest().Complete {
		t.Errorf("%+v, want all tables made again", got)
	}
}

func TestAnOustedMoverLeavesAFinishedManifestAlone(t *testing.T) {
	r := newRig(t)
	c := r.config(false)
	r.run(c)
	stale := r.manifest().Run
	stale.Blocks = 1
	c.Supervisor = supervisor{run: stale, confirms: new(0)}
	if _, err := transfer.Run(r.Context(), c); err == nil || len(r.manifest().Blocks) != 4 {
		t.Errorf("it ends with %v, and leaves %d of 4 blocks listed", err, len(r.manifest().Blocks))
	}
}

func TestAMoverMakesTheTablesAgainThatAreNotOnRecord(t *testing.T) {
	r, c := newRig(t).tables()
	r.run(c)
	c.Supervisor = supervisor{run: r.manifest().Run, recorded: ids.Of(ids.One(0))}
	if got := r.run(c); got.Copied != 3 || !r.manifest().Complete {
		t.Errorf("%+v, want 3 of the 4 tables made again", got)
	}
}

func TestAMoverListsNothingThatItReadAfterItsTurn(t *testing.T) {
	r := newRig(t)
	run, err := r.Reader.Run(r.Context(), 1)
	r.must(err)
	c := r.config(false)
	c.Supervisor = supervisor{run: run, confirms: new(2)} // for the lock, and for the first manifest
	if _, err := transfer.Run(r.Context(), c); err == nil || len(r.manifest().Blocks) > 0 {
		t.Errorf("it ends with %v, and lists %d blocks", err, len(r.manifest().Blocks))
	}
}
