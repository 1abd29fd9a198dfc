package manifest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sort"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"valmont.example/kestrel/internal/format/conditions"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/offline/destination"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/releasestore"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/storeclient"
)

// Copy is a transferred run. Its manifest stands in for the ledger and its folder for the stores,
// so the same code reads it as reads a site. The blocks that it lacks appear as open.
type Copy struct {
	*archive.Reader
	Number   ids.Run
	URL      string // of the run's folder
	Complete bool
	Lacking  ids.Set // block numbers
}

// Open reads the manifest of a run at a destination. The URL may also be that of the run's own folder, and the run may then be 0.
func Open(ctx context.Context, url string, run ids.Run) (*Copy, error) {
	folder, m, err := findRun(ctx, url, run)
	if err != nil {
		return nil, err
	}
	l, err := newManifestLedger(folder, m)
	if err != nil {
		return nil, fmt.Errorf("%s in %s %w: %w", destination.ManifestName, folder.URL(), ErrGarbled, err)
	}
	c := &Copy{Number: m.Run.Number, URL: folder.URL(), Complete: m.Complete}
	for _, b := range l.blocks {
		if b.State == model.Open {
			c.Lacking.Add(ids.One(b.Block.Block))
		}
	}
	if c.Reader, err = archive.NewReader(ctx, &site.Site{}, l, storeclient.New(storeclient.Config{})); err == nil {
		c.OfCopy, c.Releases.Origin = true, releasestore.FromTars(folder.ReadBack)
	}
	return c, err
}

func findRun(ctx context.Context, url string, run ids.Run) (folder destination.Destination, m Manifest, err error) {
	if folder, err = RunFolder(url, run); err != nil {
		return nil, m, err
	}
	if run != 0 {
		m, err = Read(ctx, folder)
	}
	if run == 0 || errors.Is(err, fs.ErrNotExist) {
		if folder, err = destination.Open(url); err == nil {
			m, err = Read(ctx, folder)
		}
	}
	switch {
	case errors.Is(err, fs.ErrNotExist) && run == 0:
		err = fmt.Errorf("%s is not the folder of one run, so say which to read with --run", folder.URL())
	case errors.Is(err, fs.ErrNotExist):
		err = fmt.Errorf("%s has no run-%d/%s, which `kestrel transfer` writes", folder.URL(), run, destination.ManifestName)
	case errors.Is(err, ErrAltered):
		err = fmt.Errorf("%w. Transfer the run there again; or, to read it as it is, take out its key `checksum`", err)
	case err == nil && m.Format == tablesFormat:
		err = fmt.Errorf("%s holds tables, which are for other programs to read; --from needs a destination with archives", folder.URL())
	case err == nil && run != 0 && m.Run.Number != run:
		err = fmt.Errorf("%s holds run %d, not run %d", folder.URL(), m.Run.Number, run)
	}
	return folder, m, err
}

// manifestLedger is an archive.Ledger of one transferred run.
type manifestLedger struct {
	folder destination.Destination
	run    model.RunInfo
	menus  conditions.Texts
	blocks []*listedBlock
}

// listedBlock is a block's record. If the manifest has only the block's entry, the counts are taken from its file when
// they are first needed.
type listedBlock struct {
	sync.Mutex
	model.Block
	uncounted bool
}

func newManifestLedger(folder destination.Destination, m Manifest) (*manifestLedger, error) {
	l := &manifestLedger{folder: folder, run: m.Run, menus: m.Menus}
	l.run.Fill = cmp.Or(l.run.Fill, ids.Fill(l.run.Number)) // the third release knew no fills
	if _, kept := m.Menus[l.run.Menu]; !kept && len(m.Menus) > 0 {
		l.run.Menu = slices.Min(slices.Collect(maps.Keys(m.Menus))) // the third release kept only the menus that had judged events
	}
	entries, cuts := map[uint64]Entry{}, map[uint64]model.BlockCut{}
	for _, e := range m.Blocks {
		entries[e.Block] = e
	}
	for _, cut := range m.Pending {
		cuts[cut.Block] = cut
	}
	if listed := uint64(len(entries)); m.Complete && listed < l.run.Blocks || l.run.Blocks > MaxBlocks || l.run.Block <= 0 {
		return nil, fmt.Errorf("it lists %d blocks of %d, each %v long", listed, l.run.Blocks, l.run.Block)
	}
	for number, next := uint64(0), l.run.IDs.First; number < l.run.Blocks; number++ {
		b := &listedBlock{Block: model.Block{
			BlockCut: cmp.Or(cuts[number], model.BlockCut{Block: number, First: next, End: next}), State: model.Open,
			Run: l.run.Number, Fill: l.run.Fill, FillBlock: uint64(l.run.OffsetNs/int64(l.run.Block)) + number,
		}}
		if e, listed := entries[number]; listed {
			if err := l.close(b, e); err != nil {
				return nil, fmt.Errorf("block %d: %w", number, err)
			}
		}
		b.Menu = cmp.Or(b.Menu, l.run.Menu)
		l.blocks, next = append(l.blocks, b), b.End
	}
	return l, nil
}

// MaxBlocks is far more than any run has. It keeps a damaged manifest from taking all memory.
const MaxBlocks = 1 << 23

// close fills in a block's record from its entry.
func (l *manifestLedger) close(b *listedBlock, e Entry) error {
	if e.Record != nil {
		b.Block = *e.Record
	}
	b.Revision = e.Revision
	if b.Block.Block, b.First, b.End, b.State = e.Block, e.First, e.End, e.State; e.End < e.First || e.State != model.Complete && e.State != model.Damaged {
		return fmt.Errorf("it is %q, with the IDs from %d up to %d", e.State, e.First, e.End)
	}
	switch {
	case e.File != "":
		id, err := segment.ParseID(strings.TrimSuffix(e.File, ".seg"))
		b.Archive, b.uncounted = &model.Source{Segment: id, Stores: []string{l.folder.URL()}}, e.Record == nil
		return err
	case !b.Range().Empty(): // it was destroyed before it could be copied
		b.Archive, b.Gone = &model.Source{}, ids.Of(b.Range())
	}
	return nil
}

// record returns a block's whole record.
func (l *manifestLedger) record(ctx context.Context, b *listedBlock) (model.Block, error) {
	b.Lock()
	defer b.Unlock()
	if !b.uncounted {
		return b.Block, nil
	}
	var shares parcel.Digests
	cursors, err := destination.Segment(ctx, l.folder, b.Archive.Segment).Cursors(b.Range())
	if err == nil {
		err = parcel.EachShare(cursors, b.Range(), func(share *parcel.Sheet) error {
			shares.Add(share, nil)
			return nil
		})
	}
	if err != nil || len(shares) == 0 {
		return model.Block{}, fmt.Errorf("run %d, block %d in %s: %w", b.Run, b.Block.Block, l.folder.URL(), cmp.Or(err, errors.New("its file has no verdicts")))
	}
	shares.Sort()
	for _, share := range shares {
		b.Shares = append(b.Shares, model.Share{Setting: share.Sheet.Setting, Counts: share.Counts})
	}
	first := &shares[0].Sheet
	b.Menu, b.Level, b.FillBlock, b.Counts, b.uncounted = first.Menu, first.Level, first.Block, model.SumOf(b.Shares), false
	return b.Block, nil
}

func (l *manifestLedger) Runs(context.Context) ([]model.RunInfo, error) {
	return []model.RunInfo{l.run}, nil
}

func (l *manifestLedger) Blocks(ctx context.Context, q userapi.BlockQuery) (userapi.BlockPage, error) {
	chosen := l.blocks[min(q.From, l.run.Blocks):]
	chosen = chosen[:min(len(chosen), cmp.Or(q.Limit, userapi.MaxBlockPage))]
	if q.ID != nil {
		chosen = l.blocks[sort.Search(len(l.blocks), func(i int) bool { return l.blocks[i].End > *q.ID }):]
		if chosen = chosen[:min(len(chosen), 1)]; len(chosen) == 0 || chosen[0].First > *q.ID {
			if l.run.IDs.Has(*q.ID) {
				return userapi.BlockPage{}, rpc.ErrNotFound.With("%s lacks the block with event %d", l.folder.URL(), *q.ID)
			}
			chosen = nil
		}
	}
	page := userapi.BlockPage{Blocks: make([]model.Block, len(chosen)), Total: l.run.Blocks}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(archive.BlocksAtOnce())
	for i, b := range chosen {
		group.Go(func() (err error) {
			page.Blocks[i], err = l.record(ctx, b)
			return err
		})
	}
	return page, group.Wait()
}

func (l *manifestLedger) Menu(_ context.Context, version string) (model.Menu, error) {
	text, kept := l.menus.Get(version)
	if !kept {
		return model.Menu{}, rpc.ErrNotFound.With("the manifest in %s has no menu %s", l.folder.URL(), version)
	}
	m, err := menu.Outline(version, text)
	if err != nil {
		return model.Menu{}, err
	}
	return model.Menu{Version: version, Text: text, Streams: m.StreamNames(m.AllStreams())}, nil
}

func (l *manifestLedger) Stores(context.Context) ([]site.Node, error) { return nil, nil }

func (l *manifestLedger) Close() {}
