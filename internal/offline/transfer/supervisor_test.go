package transfer_test

import (
	"context"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/proto/model"
)

// supervisor stands in for a mover.
type supervisor struct {
	run      model.RunInfo
	ousted   error
	recorded ids.Set
}

func (s supervisor) ConfirmTurn(context.Context) error       { return s.ousted }
func (s supervisor) Run() model.RunInfo                      { return s.run }
func (s supervisor) Verified(block uint64) bool              { return s.recorded.Has(block) }
func (s supervisor) OnRecord(block uint64) bool              { return s.recorded.Has(block) }
func (supervisor) Listed(context.Context, transfer.Manifest) {}
func (supervisor) Lost(context.Context, *transfer.LossError) {}
func (supervisor) Troubled(error)                            {}

func TestAnOustedMoverLeavesAFinishedManifestAlone(t *testing.T) {
	r := newRig(t)
	c := r.config(false)
	r.run(c)
	stale := r.manifest().Run
	stale.Blocks = 1
	c.Supervisor = supervisor{run: stale, ousted: context.Canceled}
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
