package freeing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/transfer/manifest"
	"valmont.example/kestrel/internal/offline/transfer/verify"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/selection/release"
)

// Check says whether some blocks may be freed now, and returns what the ledger is to record of each. It trusts no
// earlier reading of their files, and whatever it cannot find out is a refusal. verify.Losses tells from its error what a
// destination has lost. With no blocks, it checks the destinations alone.
func (f *Freer) Check(ctx context.Context, blocks []model.Block) (map[uint64]model.Freed, error) {
	home := f.places[0]
	for _, b := range blocks {
		if b.State == model.Open || !b.Freeable() {
			return nil, fmt.Errorf("block %d of run %d is not final, and keeps its events on the stores", b.Block, f.run.Number)
		}
		f.run.Blocks = max(f.run.Blocks, b.Block+1)
	}
	defer f.witness.Watch(ctx, home.At)()
	if err := f.checkEveryPlace(ctx, blocks); err != nil {
		return nil, fmt.Errorf("not freeing: %w", err)
	}
	if err := f.checkHome(ctx, home, blocks); err != nil {
		return nil, fmt.Errorf("not freeing: %w", err)
	}
	proofs := map[uint64]model.Freed{}
	for i, b := range blocks {
		proofs[b.Block] = model.Freed{URL: home.URL(), Segment: archive.EventSource(b, *b.Archive).Segment, SHA256: home.batch[i].SHA256}
	}
	return proofs, nil
}

// checkEveryPlace fails unless each destination is the right storage, has the blocks intact, and has lost nothing else.
func (f *Freer) checkEveryPlace(ctx context.Context, blocks []model.Block) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, p := range f.places {
		group.Go(func() error {
			if err := p.CheckMark(ctx); err != nil {
				return err
			}
			if p.isHome && !f.hasOnlyCopies {
				if err := p.CheckOnlyCopies(ctx); err != nil {
					return err
				}
				f.hasOnlyCopies = true
			}
			if err := p.checkHolds(ctx, f.run, blocks); err != nil {
				return err
			}
			if p.roll != nil {
				if err := p.roll.Call(ctx, p.Folder, p.batch, !p.isHome); err != nil { // the patrol reads the only copies
					return err
				}
			}
			return p.CheckNotes(ctx)
		})
	}
	return group.Wait()
}

// checkHome fails unless the place that is to have the only copies can be trusted with them.
func (f *Freer) checkHome(ctx context.Context, home *place, blocks []model.Block) error {
	if err := f.patrol.Advance(ctx, home.Folder, f.run, manifest.BytesOf(home.batch)); err != nil {
		return err
	}
	if err := home.CheckLasts(); err != nil {
		return err
	}
	if err := f.makeLasting(ctx, home, blocks); err != nil || f.Lock == nil {
		return err
	}
	return verify.Retry(ctx, func() error { return f.Lock.Held(ctx) })
}

// place is a folder, and how far the checks that go round its files have come.
type place struct {
	*verify.Folder
	isHome   bool
	watch    verify.Watch
	releases verify.Releases
	roll     *verify.Roll // nil unless the destination is one of the site's own

	// These are from the last checkHolds: the blocks' entries, and the releases by the names of their files.
	batch []manifest.Entry
	tars  map[string]release.Hash
}

func newPlace(folder *verify.Folder, isHome bool) *place {
	p := &place{Folder: folder, isHome: isHome, roll: folder.Roll}
	if folder.IsSites() {
		p.roll = cmp.Or(p.roll, &verify.Roll{})
	}
	return p
}

// checkHolds fails unless the manifest lists the blocks as they are now, and their files and releases read back intact.
// Away from home, a file may also have expired.
func (p *place) checkHolds(ctx context.Context, run model.RunInfo, blocks []model.Block) error {
	p.batch, p.tars = nil, map[string]release.Hash{}
	m, err := p.readManifest(ctx)
	if errors.Is(err, fs.ErrNotExist) && !p.isHome {
		if expired, err := p.ExpiredWithManifest(ctx, numbersOf(blocks)); expired || err != nil {
			return err
		}
	}
	if errors.Is(err, fs.ErrNotExist) || manifest.Damaged(err) {
		return p.ManifestLost(nil).After(err)
	} else if err != nil {
		return err
	} else if err := p.CheckOwn(m, run); err != nil {
		return err
	}
	listed := map[uint64]manifest.Entry{}
	for _, e := range m.Blocks {
		listed[e.Block] = e
	}
	group, checking := errgroup.WithContext(ctx)
	group.SetLimit(p.Workers)
	for _, b := range blocks {
		p.batch = append(p.batch, listed[b.Block])
		group.Go(func() error { return p.checkHoldsBlock(checking, b, listed[b.Block]) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := p.CheckKept(ctx, m, &p.watch); err != nil || p.Tables {
		return err
	}
	return p.checkHoldsReleases(ctx, m, blocks)
}

// readManifest tries again unless the destination has given an answer about the manifest itself.
func (p *place) readManifest(ctx context.Context) (m manifest.Manifest, err error) {
	_ = verify.Retry(ctx, func() error { // err has the outcome
		if m, err = p.ReadManifest(ctx); errors.Is(err, fs.ErrNotExist) || errors.Is(err, verify.ErrRecalled) || manifest.Damaged(err) {
			return nil
		}
		return err
	})
	return m, err
}

func numbersOf(blocks []model.Block) (numbers ids.Set) {
	for _, b := range blocks {
		numbers.Add(ids.One(b.Block))
	}
	return numbers
}

func (p *place) checkHoldsBlock(ctx context.Context, b model.Block, e manifest.Entry) error {
	defer p.Checked()
	block, otherFile := ids.Of(ids.One(b.Block)), !p.Tables && e.File != manifest.SiteFile(b)
	if otherFile {
		if err := p.CheckSupersedes(ctx, b, e); err != nil {
			return err
		}
	}
	if e.File == "" && !p.isHome { // a command may be copying an expired run again
		if expired, err := p.ExpiredWithManifest(ctx, block); expired || err != nil {
			return err
		}
	}
	if e.File == "" {
		return p.EntriesLost(block)
	} else if otherFile && e.State == model.Complete && e.Revision == b.Revision { // a sound manifest says so, and needs no second look
		return &verify.LossError{To: p.To, Run: p.Run, Folder: p.URL(), Blocks: block}
	}
	if e.State != b.State || e.Revision != b.Revision || otherFile {
		return fmt.Errorf("%s does not yet have the present revision of block %d", p.URL(), b.Block)
	}
	return verify.Retry(ctx, func() error {
		err := p.ReadBack(ctx, e)
		if verify.Cold(err) { // it was read back before it was listed, and it has the right size
			return nil
		} else if !verify.Spoiled(err) && !verify.Unreadable(err) {
			return err
		}
		if expired, err := p.Expired(ctx, e, err); expired && !p.isHome || err != nil {
			return err
		}
		return p.FilesLost([]manifest.Entry{e}, block).After(err)
	})
}

// checkHoldsReleases fails unless the folder has all that is needed to replay some blocks.
func (p *place) checkHoldsReleases(ctx context.Context, m manifest.Manifest, blocks []model.Block) error {
	for i, b := range blocks {
		for _, share := range b.EveryShare() {
			if _, has := m.Menus.Get(share.Menu); !has && share.Menu != "" && p.batch[i].File != "" { // or else it has expired
				return fmt.Errorf("the manifest in %s lacks menu %s, which block %d has used", p.URL(), share.Menu, b.Block)
			}
		}
	}
	p.releases.Doubt(manifest.BytesOf(p.batch))
	for _, hash := range p.releases.Needed(m) {
		err := verify.Retry(ctx, func() error { return p.releases.ReadBack(ctx, p.Folder, hash, m.Releases[hash] != "") })
		if err != nil && (p.isHome || !errors.Is(err, verify.ErrExpired)) {
			return fmt.Errorf("release %s cannot be read back, so its events cannot be replayed from the destination: %w", model.ShortHash(hash), err)
		}
		p.tars[releasestore.TarName(hash)] = hash
	}
	return p.releases.CheckKept(ctx, p.Folder)
}
