package archivetest

import (
	"bytes"
	"context"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/offline/archive"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/sitefile"
	"valmont.example/kestrel/internal/store/storetest"
)

// Cluster serves one run. It stands in for control as an archive.Ledger.
type Cluster struct {
	Reader *archive.Reader
	Nodes  *storetest.Cluster
	run    *Run
	names  uint64

	mu     sync.Mutex
	info   model.RunInfo
	blocks []model.Block
}

// Serve archives the run's blocks on three stores, and ends the run.
func (r *Run) Serve(t testing.TB) *Cluster {
	t.Helper()
	c := &Cluster{Nodes: storetest.Start(t, 3), run: r}
	c.info.Run = model.Run{Number: Number, Period: model.Period{Start: time.Now(), Block: r.Scenario.Block, Menu: r.Menus[0].Version, Ended: true}}
	local := sitefile.Local(r.Scenario, t.TempDir())
	c.info.Detector = model.DetectorOf(local.Site)
	var err error
	if c.Reader, err = archive.NewReader(t.Context(), local.Site, c, c.Nodes.Client()); err != nil {
		t.Fatal(err)
	}
	for _, b := range r.Blocks {
		record := model.Block{BlockCut: b.Cut, Run: Number, Fill: Number, FillBlock: b.Cut.Block, State: model.Complete, Counts: b.Sheet.Counts()}
		parcels := []parcel.Parcel{b.Parcel}
		if b.Second != nil {
			parcels, record.Shares = append(parcels, *b.Second), []model.Share{model.ShareOf(&b.Sheet), model.ShareOf(&b.Second.Sheet)}
			record.Counts = model.SumOf(record.Shares)
		}
		if record.Counts.DeadTime > 0 {
			record.State = model.Damaged
		}
		if len(b.Sheet.Verdicts) > 0 {
			record.Archive = new(c.Put(t, segment.Archive, parcels...))
		}
		c.blocks = append(c.blocks, record)
	}
	return c
}

// Put writes a segment to two stores, without telling the ledger.
func (c *Cluster) Put(t testing.TB, kind segment.Kind, parcels ...parcel.Parcel) model.Source {
	t.Helper()
	c.names++
	id, stores, err := c.Reader.Stores.Put(t.Context(), kind, c.names, func(add func(*parcel.Parcel) error) error {
		for i := range parcels {
			if err := add(&parcels[i]); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return model.Source{Segment: id, Stores: stores}
}

// Path is the file that holds one copy, 0 or 1, of a block.
func (c *Cluster) Path(block, which int) string {
	source := c.Block(block).Archive
	i := slices.IndexFunc(c.Nodes.Nodes, func(n site.Node) bool { return n.Name() == source.Stores[which] })
	return c.Nodes.Path(i, source.Segment)
}

// Block is the ledger's record of a block.
func (c *Cluster) Block(n int) model.Block {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.blocks[n]
}

// Edit changes the ledger.
func (c *Cluster) Edit(change func(run *model.RunInfo, blocks []model.Block) []model.Block) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.blocks = change(&c.info, c.blocks)
}

// Set replaces the ledger's record of a block.
func (c *Cluster) Set(b model.Block) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.blocks[b.Block] = b
}

// Reopen makes a block open, with those sources.
func (c *Cluster) Reopen(n int, sources ...model.Source) {
	c.Set(model.Block{BlockCut: c.Block(n).BlockCut, Run: Number, Fill: Number, FillBlock: c.Block(n).FillBlock, State: model.Open, Sources: sources})
}

// Runs is as in userapi.Client.
func (c *Cluster) Runs(context.Context) ([]model.RunInfo, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	info := c.info
	info.Fill = Number
	info.Blocks, info.IDs = uint64(len(c.blocks)), ids.Range{End: c.blocks[len(c.blocks)-1].End}
	return []model.RunInfo{info}, nil
}

// Blocks is as in userapi.Client. Its pages are short, so that readers must ask again.
func (c *Cluster) Blocks(_ context.Context, q userapi.BlockQuery) (userapi.BlockPage, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	page := userapi.BlockPage{Total: uint64(len(c.blocks))}
	for _, b := range c.blocks {
		if q.ID != nil && b.Range().Has(*q.ID) || q.ID == nil && b.Block >= q.From && len(page.Blocks) < min(q.Limit, 3) {
			page.Blocks = append(page.Blocks, b)
		}
	}
	return page, nil
}

// Menu is as in userapi.Client.
func (c *Cluster) Menu(_ context.Context, version string) (model.Menu, error) {
	for _, m := range c.run.Menus {
		if m.Version == version {
			return model.Menu{Version: version, Text: m.Text, Streams: m.StreamNames(m.AllStreams())}, nil
		}
	}
	return model.Menu{}, rpc.ErrNotFound
}

// Stores is as in userapi.Client.
func (c *Cluster) Stores(context.Context) ([]site.Node, error) { return c.Nodes.Nodes, nil }

// Close does nothing: the stores stop when the test ends.
func (c *Cluster) Close() {}

// Damage flips a byte of an event in one copy of its block, on the store's disk.
func (c *Cluster) Damage(t testing.TB, block, which int, e parcel.Stored) {
	t.Helper()
	path := c.Path(block, which)
	data, err := os.ReadFile(path)
	at := bytes.Index(data, e.Data)
	if err != nil || at < 0 {
		t.Fatalf("event %d is not in %s (%v)", e.ID, path, err)
	}
	data[at+len(e.Data)/2] ^= 1
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
}
