package transfer

// After a disaster a folder can have more than the stores or the ledger. A transfer never lists less in its place.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
)

// outlives reports whether the entry alone shows that its file has what the site has lost of the block since.
func outlives(e manifest.Entry, b model.Block) bool {
	if e.File == "" {
		return false
	} else if e.File == manifest.SiteFile(b) {
		return manifest.ArchiveLost(b)
	}
	return e.State == model.Complete && b.State != model.Complete || e.Saved > b.Counts.Saved || e.Summaries > b.Counts.Summaries
}

// lastCopy returns the entry of an intact file that has more of a block than the site. It is zero if there is none.
func (t *transfer) lastCopy(ctx context.Context, b model.Block) (e manifest.Entry, err error) {
	last, rival := t.lastListed(b.Block), manifest.SiteFile(b)
	if outlives(last, b) {
		if err := t.verifyAgain(ctx, b, last); err == nil {
			e, rival = last, last.File
		} else if !verify.Spoiled(err) {
			return e, err
		} else if err := t.noteFailedCheck(ctx, b, last, err); err != nil {
			return e, err
		}
	}
	if e.File == "" && manifest.ArchiveLost(b) {
		rival = ""
	}
	others := t.filesBut(b.Block, rival)
	if len(others) == 0 || b.State == model.Complete {
		return e, nil
	}
	var least verify.Contents
	if e.File != "" {
		least, err = t.folder.ReadFile(ctx, e.File, t.folder.Everything)
	} else {
		least, err = t.folder.SiteContents(ctx, b)
	}
	if verify.Spoiled(err) { // nothing can be shown to have more, and placing the block reports the loss
		return e, nil
	} else if err != nil {
		return e, err
	}
	fuller, err := t.fullest(ctx, others, least)
	if fuller.File == last.File && fuller.SHA256 == last.SHA256 && fuller.File != "" {
		fuller = last // it may have the ledger's record
	}
	return cmp.Or(fuller, e), err
}

// fullest returns the entry of the intact file that has all of least and the most besides, and keeps its menus.
// The entry is zero if none has more.
func (t *transfer) fullest(ctx context.Context, names []string, least verify.Contents) (found manifest.Entry, _ error) {
	for _, name := range names {
		c, err := t.folder.ReadFile(ctx, name, t.folder.Everything)
		if err == nil && c.Covers(least) && !least.Covers(c) {
			if c.Entry, err = t.folder.IntactEntry(ctx, c); err == nil {
				least, found = c, c.Entry
				err = t.keepMenus(ctx, c.Menus)
			}
		}
		if err != nil && !verify.Spoiled(err) {
			return manifest.Entry{}, err
		}
	}
	return found, nil
}

// keepMenus adds menus to the next manifest, as far as the ledger still has them.
func (t *transfer) keepMenus(ctx context.Context, versions []string) error {
	for _, version := range versions {
		if stored, err := t.Reader.Ledger.Menu(ctx, version); err == nil {
			t.tell(func() { t.menus.Add(version, stored.Text) })
		} else if !errors.Is(err, rpc.ErrNotFound) {
			return err
		}
	}
	return nil
}

// checkHasSites fails if the file that is listed in place of a block's archive lacks something of that.
func (t *transfer) checkHasSites(ctx context.Context, b model.Block) error {
	e := t.listed(b.Block)
	if e.File == "" || e.State == model.Complete {
		return nil
	}
	theirs, err := t.folder.SiteContents(ctx, b)
	if err != nil {
		return err
	}
	listed, err := t.folder.ReadFile(ctx, e.File, t.folder.Everything)
	if err != nil || listed.Covers(theirs) {
		return err
	}
	return fmt.Errorf("%s and the site each have results of block %d that the other lacks, so its file is left as it is; %w", t.folder.URL(), b.Block, verify.ErrApart)
}

// lostByLedger returns the blocks of those entries for which the ledger has none.
func (t *transfer) lostByLedger(ctx context.Context, entries []manifest.Entry) (lost ids.Set, _ error) {
	if len(entries) == 0 {
		return nil, nil
	}
	known := map[uint64]ids.Range{}
	// The run may have grown while this transfer waited for the lock.
	err := t.Reader.EachBlock(ctx, archive.Query{Run: t.run.Number, Blocks: ids.Range{End: math.MaxUint64}}, func(b model.Block) error {
		known[b.Block] = b.Range()
		return nil
	})
	for _, e := range entries {
		if cut, exists := known[e.Block]; !exists || e.State == model.Complete && cut != (ids.Range{First: e.First, End: e.End}) {
			lost.Add(ids.One(e.Block))
		}
	}
	return lost, err
}

// checkLedgerKnows fails if the folder has results for which the ledger has no block. If the folder has no manifest,
// it first gets one that lists its files, so that they can be read.
func (t *transfer) checkLedgerKnows(ctx context.Context, earlier manifest.Manifest, damage error) error {
	if damage != nil {
		earlier.Blocks = nil
	}
	results, err := t.survey(ctx, earlier.Blocks)
	if err != nil {
		return err
	}
	lost, err := t.lostByLedger(ctx, results)
	if err != nil || len(lost) == 0 {
		return err
	}
	found := fmt.Sprintf("%s has blocks %s of run %d, which the ledger has lost", t.folder.URL(), archive.RangesText(lost), t.run.Number)
	unlisted := lost.Clone()
	for _, e := range earlier.Blocks {
		unlisted.Remove(ids.One(e.Block))
	}
	switch {
	case damage != nil:
		return notMended(damage, found)
	case earlier.Format == "":
		return cmp.Or(t.listFiles(ctx), fmt.Errorf("%s. It had no manifest, and now has one of its files; read it with --from, and %w", found, verify.ErrApart))
	case len(unlisted) > 0:
		return fmt.Errorf("%s, and its manifest lacks blocks %s. Move the manifest away and run this again, which lists the files; %w", found, archive.RangesText(unlisted), verify.ErrApart)
	}
	return fmt.Errorf("%s, so it is left as it is; read it with --from, and %w", found, verify.ErrApart)
}

// listFiles writes a manifest from the folder's files alone. It is not complete, since nothing says where the run ended.
func (t *transfer) listFiles(ctx context.Context) error {
	for block, names := range t.files {
		e, err := t.fullest(ctx, names, verify.Contents{})
		if err != nil {
			return err
		} else if e.File != "" {
			e.Adopted = true
			t.entries[block], t.run.Blocks, t.run.IDs.End = e, max(t.run.Blocks, block+1), max(t.run.IDs.End, e.End)
		}
	}
	return writeManifest(ctx, t.folder, t.writer, t.manifest())
}
