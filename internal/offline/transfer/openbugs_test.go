package transfer_test

import (
	"context"
	"errors"
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/offline/transfer"
	"valmont.example/kestrel/internal/proto/model"
)

func TestATransferGoesOnWithItsManifestOnTape(t *testing.T) {
	r, b := newRig(t), newBucket(t)
	_, err := r.toBucket(b, false)
	r.must(err)
	b.cold["run-1/manifest.json"] = true
	_, err = r.toBucket(b, true)
	openbug.Expect(t, errors.Is(err, destination.ErrCold), "H6: a transfer stops while its manifest is on tape")
}

func TestALossThatACommandHasFoundIsRemembered(t *testing.T) {
	r := newRig(t)
	r.want(false, 3, 0, 0)
	r.spoil(2)
	r.want(false, 1, 2, 0)
	got, _ := r.transfer(true)
	openbug.Expect(t, got.Freed > 0, "L6: a loss that only `kestrel transfer` finds is not recorded")
}

// withTransferredRun lists a further run, which every destination is said to have.
type withTransferredRun struct{ archive.Ledger }

func (l withTransferredRun) Runs(ctx context.Context) ([]model.RunInfo, error) {
	runs, err := l.Ledger.Runs(ctx)
	other := runs[0]
	other.Number, other.Transferred = 2, true
	return append(runs, other), err
}

func TestOpenBugASecondDestinationLosesAWholeRunUnseen(t *testing.T) {
	r := newRig(t)
	_, tables := r.tables()
	r.run(r.config(false))
	r.run(tables)
	r.Reader.Ledger = withTransferredRun{r.Reader.Ledger}
	freer, err := transfer.NewFreer(r.Context(), []transfer.Config{r.config(true), tables})
	openbug.Expect(t, err == nil && freer.Free(r.Context(), []model.Block{r.Block(0)}) == nil, "L6: blocks are freed although a destination lacks a whole run")
}
