package transfer

// After a disaster a folder can have more than the stores or the ledger. A transfer never lists less in its place.

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/proto/api"
)

// destroyed reports whether a block's archive is lost. The ledger still names the stores of copies that cannot be
// mended. It also has every ID as gone if the results were lost first, and then the archive is all dead time.
func destroyed(b api.Block) bool {
	return b.Archive != nil && b.Freed == nil && (len(b.Archive.Stores) == 0 || b.Gone.Covers(b.Range()) && b.Counts.DeadTime < b.Range().Len())
}

// outlives reports whether the entry's file has what the site has lost of the block since it was copied.
func (e Entry) outlives(b api.Block) bool {
	if e.File == "" {
		return false
	} else if b.Archive != nil && e.File == destination.FileName(archive.EventSource(b, *b.Archive).Segment) {
		return destroyed(b)
	}
	return e.State == api.Complete && b.State != api.Complete || e.Saved > b.Counts.Saved
}

// checkLedgerKnows fails if a sound manifest lists results for which the ledger has no block.
func (t *transfer) checkLedgerKnows(ctx context.Context, m Manifest) error {
	unknown := map[uint64]Entry{}
	for _, e := range m.Blocks {
		if e.File != "" && (e.State == api.Complete || e.Saved > 0) {
			unknown[e.Block] = e
		}
	}
	if len(unknown) == 0 {
		return nil
	}
	// The run may have grown while this transfer waited for the lock.
	err := t.Reader.EachBlock(ctx, archive.Query{Run: t.run.Number, Blocks: ids.Range{End: math.MaxUint64}}, func(b api.Block) error {
		if e := unknown[b.Block]; e.State != api.Complete || e.First == b.First && e.End == b.End {
			delete(unknown, b.Block)
		}
		return nil
	})
	if err != nil || len(unknown) == 0 {
		return err
	}
	var blocks ids.Set
	for block := range unknown {
		blocks.Add(ids.One(block))
	}
	return fmt.Errorf("%s has blocks %s of run %d, which the ledger has lost, so it is left as it is; read it with --from, and choose another destination for what the site has",
		t.to.URL(), archive.RangesText(blocks), t.run.Number)
}

// findUnlisted returns an entry for the file of a destroyed block, if the folder has it intact. Its manifest may be lost.
func (t *transfer) findUnlisted(ctx context.Context, b api.Block) (e Entry, found bool, _ error) {
	id := b.Archive.Segment
	e, hash := entryOf(b), sha256.New()
	e.File, e.Bytes, e.Record = destination.FileName(id), id.Bytes, nil // the ledger's record has every ID as gone
	if err := checkSize(ctx, t.to, e.File, e.Bytes); spoiled(err) {
		return e, false, nil
	} else if err != nil {
		return e, false, err
	}
	if _, err := destination.Segment(ctx, t.to, id).WriteTo(hash); errors.Is(err, destination.ErrUnanswered) {
		return e, false, err
	} else if err != nil {
		return e, false, ctx.Err()
	}
	if e.SHA256 = hex.EncodeToString(hash.Sum(nil)); b.Counts.DeadTime == 0 {
		e.State = api.Complete
	}
	if err := t.verify(ctx, e); !spoiled(err) {
		return e, true, err
	}
	return e, false, nil
}
