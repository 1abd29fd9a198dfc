package transfer_test

import (
	"bytes"
	"context"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/userapi"
)

// zero destroys a block's archive in place, so that the ledger still names its stores.
func (r rig) zero(block int) {
	b := r.Block(block)
	for which := range b.Archive.Stores {
		r.must(os.WriteFile(r.Path(block, which), make([]byte, b.Archive.Segment.Bytes), 0o600))
	}
	b.State, b.Gone = model.Damaged, ids.Of(b.Range())
	r.Set(b)
}

func (r rig) wantReadable(block int, saved uint64) {
	r.Helper()
	copied, err := manifest.Open(r.Context(), "file://"+r.to, 1)
	r.must(err)
	defer copied.Close()
	page, err := copied.Ledger.Blocks(r.Context(), userapi.BlockQuery{Run: 1})
	r.must(err)
	if b := page.Blocks[block]; len(b.Gone) > 0 || b.Counts.Saved != saved || len(b.Archive.Stores) == 0 {
		r.Errorf("the copy has %d of %d saved events, and %v are gone", b.Counts.Saved, saved, b.Gone)
	}
}

func TestALedgerThatHasLostBlocksDoesNotRewriteTheirManifest(t *testing.T) {
	for name, forget := range map[string]func(*model.RunInfo, []model.Block) []model.Block{
		"fewer blocks": func(run *model.RunInfo, blocks []model.Block) []model.Block { run.Blocks = 1; return blocks[:1] },
		"other IDs":    func(_ *model.RunInfo, blocks []model.Block) []model.Block { blocks[2].End--; return blocks },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.want(false, 3, 0, 0)
			before := r.read(r.path("manifest.json"))
			r.Edit(forget)
			if r.wantRefused("the ledger has lost"); !bytes.Equal(r.read(r.path("manifest.json")), before) {
				t.Error("the manifest was written")
			}
		})
	}
}

func TestACompleteFileIsNotReplacedByDeadTime(t *testing.T) {
	r := newRig(t)
	r.want(false, 3, 0, 0)
	whole := r.WriteOff(t, 1)
	b := r.Block(1)
	b.Gone = nil // a recovered ledger does not know that there were results
	r.Set(b)
	r.want(false, 0, 3, 0)
	r.wantReadable(1, whole.Counts.Saved)
}

func TestTheFileOfADamagedBlockOutlivesItsArchive(t *testing.T) {
	r := newRig(t)
	b := r.Block(1)
	b.State = model.Damaged
	r.Set(b)
	r.want(false, 3, 0, 0)
	r.zero(1)
	r.want(false, 0, 3, 0)
	r.wantReadable(1, b.Counts.Saved)
}

func TestALastCopyThatNoManifestListsIsListedIfItIsIntact(t *testing.T) {
	r := newRig(t)
	r.want(false, 3, 0, 0)
	r.spoil(2)
	before := r.manifest().Blocks[1]
	r.must(os.Remove(r.path("manifest.json")))
	r.zero(1)
	r.zero(2)
	if got, err := r.transfer(false); err != nil || got.Destroyed.Len() != 1 || !got.Destroyed.Has(2) {
		t.Fatalf("%+v, %v", got, err)
	}
	r.wantReadable(1, before.Saved)
	if e := r.manifest().Blocks[1]; e.State != before.State || e.SHA256 != before.SHA256 {
		t.Errorf("the entry was %+v, and is %+v", before, e)
	}
}

func TestAnArchiveThatIsDestroyedInPlaceDoesNotFailATransfer(t *testing.T) {
	r := newRig(t)
	r.zero(0)
	if got, err := r.transfer(true); err != nil || got.Freed != 2 || !got.Destroyed.Has(0) {
		t.Errorf("%+v, %v", got, err)
	}
}

// growing is a ledger whose run had one block when it was first asked, as while another writer holds the lock.
type growing struct {
	archive.Ledger
	asked atomic.Bool
}

func (g *growing) Runs(ctx context.Context) ([]model.RunInfo, error) {
	runs, err := g.Ledger.Runs(ctx)
	if !g.asked.Swap(true) {
		runs = slices.Clone(runs)
		runs[0].Blocks = 1
	}
	return runs, err
}

func TestBlocksThatTheLastWriterListedMeanwhileAreNotTakenForLost(t *testing.T) {
	r := newRig(t)
	r.want(false, 3, 0, 0)
	r.Reader.Ledger = &growing{Ledger: r.Reader.Ledger}
	r.want(false, 0, 3, 0)
}
