package transfer_test

import (
	"context"
	"slices"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive/archivetest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
)

func TestATransferNamesEveryBlockThatHasLostResults(t *testing.T) {
	r := newRig(t)
	r.WriteOff(t, 1)
	r.Edit(func(_ *model.RunInfo, blocks []model.Block) []model.Block {
		b := &blocks[0] // its results were destroyed before it closed, so it has an archive
		b.State, b.Gone, b.Counts.DeadTime = model.Damaged, ids.Of(b.Range()), b.Range().Len()
		return blocks
	})
	got, err := r.transfer(false)
	if r.must(err); !slices.Equal(got.Destroyed, ids.Of(ids.One(0))) || !slices.Equal(got.PartlyDestroyed, ids.Of(ids.One(1))) {
		t.Errorf("the result is %+v", got)
	}

	r.Edit(func(_ *model.RunInfo, blocks []model.Block) []model.Block {
		b := &blocks[2]
		b.State, b.Gone, b.Archive.Stores = model.Damaged, ids.Of(b.Range()), nil
		return blocks
	})
	got, err = r.transfer(false)
	if r.must(err); !slices.Equal(got.Destroyed, ids.Of(ids.One(0))) || !slices.Equal(got.Survived, ids.Of(ids.One(2))) {
		t.Errorf("after the loss of an archive that was copied, the result is %+v", got)
	}
}

// unlistableRun is a ledger that also has a run 2, whose blocks it refuses to list.
type unlistableRun struct {
	*archivetest.Cluster
	refusal error
}

func (l unlistableRun) Runs(ctx context.Context) ([]model.RunInfo, error) {
	runs, err := l.Cluster.Runs(ctx)
	return append(runs, model.RunInfo{Run: model.Run{Number: 2}, Blocks: 1}), err
}

func (l unlistableRun) Blocks(ctx context.Context, q userapi.BlockQuery) (userapi.BlockPage, error) {
	if q.Run == 2 {
		return userapi.BlockPage{}, l.refusal
	}
	return l.Cluster.Blocks(ctx, q)
}

func TestAnotherRunsDestroyedManifestDoesNotKeepARunFromBeingFreed(t *testing.T) {
	r := newRig(t)
	r.Reader.Ledger = unlistableRun{r.Cluster, rpc.ErrNotReady.With("its stores are silent")}
	r.wantRefused("its stores are silent")
	r.Reader.Ledger = unlistableRun{r.Cluster, rpc.ErrNotReady.ForDestroyed().With("every copy has been destroyed")}
	r.want(true, 3, 0, 3)
}
