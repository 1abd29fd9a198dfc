package transfer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/proto/model"
)

// Freer frees blocks of one run that earlier transfers have copied to several destinations. Days may have passed since,
// so it first reads each block's file back again from every destination. It writes nothing there, and so takes no lock.
type Freer struct {
	places []*transfer
	home   *transfer // the place from which the site will read the events
}

// NewFreer takes a Config for each destination. Exactly one must have Free set, and that one must hold archives.
func NewFreer(ctx context.Context, configs []Config) (*Freer, error) {
	f := &Freer{}
	for _, c := range configs {
		t := newTransfer(c)
		if err := t.openDestination(ctx); err != nil {
			return nil, err
		}
		if f.places = append(f.places, t); c.Free {
			f.home = t
		}
	}
	if err := f.home.checkOnlyCopies(ctx); err != nil {
		return nil, err
	}
	return f, f.home.checkOtherRuns(ctx)
}

// checkOnlyCopies fails if the destination lacks a file that a block of this run was freed into.
func (t *transfer) checkOnlyCopies(ctx context.Context) error {
	freed, err := t.freedInto(ctx, t.to, archive.Query{Run: t.run.Number, Blocks: archive.AllBlocks})
	if err != nil {
		return err
	}
	gone, err := t.missing(ctx, t.to, freed)
	if err != nil || len(gone) == 0 {
		return err
	}
	return t.onlyCopyLost(t.to, t.run.Number, gone)
}

// Free returns once the stores have given up the events of some complete blocks. It frees none of them unless all are
// intact at every destination. Losses tells from its error what a destination has lost.
func (f *Freer) Free(ctx context.Context, blocks []model.Block) error {
	batch, err := f.check(ctx, blocks)
	if err != nil {
		return err
	}
	return f.home.freeListed(ctx, batch)
}

// check reads some blocks back from every destination, and returns what the ledger is to be told of them.
func (f *Freer) check(ctx context.Context, blocks []model.Block) (batch []outcome, err error) {
	var others []model.RunInfo
	if f.home.Roll != nil {
		if others, err = f.home.copiedRuns(ctx); err != nil {
			return nil, err
		}
	}
	group, checking := errgroup.WithContext(ctx)
	for _, t := range f.places {
		group.Go(func() error {
			if err := t.checkHolds(checking, blocks); err != nil || t.Roll == nil {
				return err
			}
			if expires, err := t.expiresFiles(checking, blocks); expires || err != nil {
				return err
			}
			if err := t.callRoll(checking, others); err != nil || t == f.home { // patrolBefore inspects the only copies
				return err
			}
			return t.inspectNext(checking, others, t.bytesOf(blocks))
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, b := range blocks {
		e := f.home.listed(b.Block)
		batch = append(batch, outcome{Progress: Progress{Entry: e}, block: b, free: &model.Freed{URL: f.home.to.URL(), Segment: archive.EventSource(b, *b.Archive).Segment, SHA256: e.SHA256}})
	}
	return batch, nil
}

// checkHolds fails unless the manifest lists the blocks as they are now, and their files and releases read back intact.
func (t *transfer) checkHolds(ctx context.Context, blocks []model.Block) error {
	m, err := t.readOrRecallManifest(ctx)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errGarbled) || errors.Is(err, errAltered) {
		return t.loss(destination.ManifestName, nil)
	} else if err != nil {
		return err
	} else if err := t.checkOwn(m); err != nil {
		return err
	}
	clear(t.entries)
	for _, e := range m.Blocks {
		t.entries[e.Block], t.own[e.File] = e, true
	}
	group, checking := errgroup.WithContext(ctx)
	group.SetLimit(t.Workers)
	for _, b := range blocks {
		group.Go(func() error { return t.checkHoldsBlock(checking, b) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := t.checkKeptOthers(ctx); err != nil || t.Tables {
		return err
	}
	if err := t.checkHasMenus(m, blocks); err != nil {
		return err
	}
	t.releases.listed = m.Releases
	t.releases.doubt(t.bytesOf(blocks))
	t.placeReleases(ctx, &m)
	if lost := t.releases.lost; len(lost) > 0 {
		return t.loss(lost[0], nil)
	}
	_, err = t.checkReleases(ctx)
	return err
}

// bytesOf adds up the sizes of some blocks' files.
func (t *transfer) bytesOf(blocks []model.Block) (bytes int64) {
	for _, b := range blocks {
		bytes += t.listed(b.Block).Bytes
	}
	return bytes
}

// checkHasMenus fails unless a manifest has the menus of some blocks, since those name the releases and payloads.
func (t *transfer) checkHasMenus(m Manifest, blocks []model.Block) error {
	for _, b := range blocks {
		for _, share := range b.EveryShare() {
			if _, has := m.Menus.Get(share.Menu); !has && share.Menu != "" {
				return fmt.Errorf("the manifest in %s lacks menu %s, which block %d has used", t.to.URL(), share.Menu, b.Block)
			}
		}
	}
	return nil
}

// checkKeptOthers looks for all the run's listed files, and checks the sizes of the next ones. It passes over damaged blocks,
// whose files a writer may be replacing.
func (t *transfer) checkKeptOthers(ctx context.Context) error {
	maps.DeleteFunc(t.entries, func(_ uint64, e Entry) bool { return e.State != model.Complete })
	names, err := t.namesIn(ctx, t.to)
	if err != nil {
		return err
	}
	gone, err := t.missing(ctx, t.to, notAmong(names, slices.Collect(maps.Values(t.entries))))
	if err == nil && len(gone) == 0 {
		gone, err = t.watch(ctx, filesWatched)
	}
	if len(gone) > 0 {
		return t.loss("", gone)
	}
	return err
}

func (t *transfer) checkHoldsBlock(ctx context.Context, b model.Block) error {
	defer t.Checked()
	e, lost := t.listed(b.Block), t.loss("", ids.Of(ids.One(b.Block)))
	if !t.Tables {
		if err := t.checkSupersedes(ctx, b, e); err != nil {
			return err
		}
	}
	if e.File == "" || !t.Tables && e.State == model.Complete && e.Revision == b.Revision && e.File != siteFile(b) {
		return lost
	}
	if e.State != b.State || e.Revision != b.Revision || !t.Tables && e.File != siteFile(b) {
		return fmt.Errorf("%s does not yet have the present revision of block %d", t.to.URL(), b.Block)
	}
	err := t.verifyAgain(ctx, b, e)
	if spoiled(err) || unreadable(err) {
		return lost
	}
	return err
}
