package transfer

// Once the site has lost a block, only the manifest has its record and perhaps its menus. So a damaged one, which a person
// can still correct, is replaced only after every entry has been made anew from the ledger and the stores.

import (
	"cmp"
	"context"
	"fmt"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/pace"
)

func notMended(damage error, why string) error {
	return fmt.Errorf("%w, and it cannot be written afresh, since %s; restore the manifest, or correct it by hand and remove its checksum. "+
		"If you move it away instead, the intact files are listed again", damage, why)
}

// checkMendable fails unless the ledger can vouch for every block. One that is open may be so for its salvage.
func (t *transfer) checkMendable(ctx context.Context, damage error) error {
	if !t.run.Drained {
		return notMended(damage, fmt.Sprintf("run %d is not finished", t.run.Number))
	}
	return t.Reader.EachBlock(ctx, archive.Query{Run: t.run.Number, Blocks: ids.Range{End: t.run.Blocks}}, func(b model.Block) error {
		switch {
		case b.State == model.Open:
			return notMended(damage, fmt.Sprintf("block %d is not finished", b.Block))
		case b.Lacks() != model.LacksNothing:
			return notMended(damage, fmt.Sprintf("the stores have lost events of block %d", b.Block))
		}
		return nil
	})
}

// forgetMisnumbered drops the entries that have another block's IDs. Their files would pass for those of blocks that were
// decided again. No file is removed for that.
func (t *transfer) forgetMisnumbered(ctx context.Context) error {
	return t.Reader.EachBlock(ctx, archive.Query{Run: t.run.Number, Blocks: ids.Range{End: t.run.Blocks}}, func(b model.Block) error {
		if e, own := t.listed(b.Block), b.Range(); b.State == model.Complete && (e.End <= own.First || e.First >= own.End) {
			t.tell(func() { delete(t.entries, b.Block) })
		}
		return nil
	})
}

// mend places every block, and writes no manifest meanwhile.
func (t *transfer) mend(ctx context.Context, damage error) (err error) {
	t.Notice("%v; writing it afresh", damage)
	t.mending = true
	defer func() { t.mending = false }()
	clear(t.menus)
	err = t.forgetMisnumbered(ctx)
	for done := false; !done && err == nil; {
		if done, err = t.pass(ctx, func(model.Block) bool { return true }); !done && t.Follow {
			pace.Sleep(ctx, pollPeriod)
		}
		err = cmp.Or(err, ctx.Err())
	}
	if len(t.failures) > 0 {
		return notMended(damage, "some blocks could not be copied")
	} else if err != nil {
		return err
	}
	return t.checkMendable(ctx, damage) // the stores may have lost a block meanwhile
}
