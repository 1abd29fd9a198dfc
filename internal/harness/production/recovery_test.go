package production

import (
	"context"
	"flag"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/api"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/telemetry"
)

var thinning = flag.Int("thinning", 1, "by how much BenchmarkRecovery shrinks each fill and each manifest, which leaves as many records")

// park takes a run with stage two held, in as many segments as production makes.
func (f *fills) park(blocks uint64) {
	const segmentsPerBlock, blocksPerStep = 120, 100
	f.ledger.HoldStageTwo("operator", true, f.clock())
	run, err := f.ledger.StartRun("operator", api.StartRun{Token: "held", Menu: "v1", Block: time.Second}, nil, f.clock())
	f.must(err)
	size := f.disks.blockIDs
	for b := range blocks {
		for i := range uint64(segmentsPerBlock) {
			own := ids.Range{First: b*size + i*size/segmentsPerBlock, End: b*size + (i+1)*size/segmentsPerBlock}
			f.disks.write(segment.ID{Name: f.disks.random.Uint64(), Bytes: 1}, &file{run: run.Number, ids: ids.Of(own)}, f.disks.pair()...)
		}
		_, err = f.ledger.ReportBlocks(api.BlockReport{Run: run.Number, Blocks: []api.BlockCut{{Block: b, First: b * size, End: (b + 1) * size, Menu: "v1"}}}, f.clock())
		if f.must(err); b%blocksPerStep == 0 {
			f.serve()
			f.now += time.Second
		}
	}
	for range 10 {
		f.serve()
		f.now += time.Second
	}
}

// recoverOnEmptyDisks starts three real control members beside the stores as they are, and times the recovery.
func (f *fills) recoverOnEmptyDisks(b *testing.B) {
	before := f.ledger.Status(f.clock())
	f.Logf("%d runs, %d segments of which %d wait, %d records", before.Run.Number, before.Storage.Segments, before.Backlog.Segments, len(f.stored))
	f.ledger, f.stored = nil, nil
	ctx, stop := context.WithCancel(b.Context())
	l := &load{ctx: ctx, site: f.site, disks: f.disks, creds: nodeCredentials(b, f.site), metrics: telemetry.NewSet()}
	defer l.running.Wait()
	defer stop()
	startMembers(b, l.site)
	for _, n := range l.site.Of(site.Store) {
		client := api.NewClient(l.site, l.creds, n)
		context.AfterFunc(ctx, client.Close)
		l.running.Go(func() {
			for pace.Sleep(ctx, api.SyncPeriod/4) {
				_ = l.sync(client, n) // it is repeated
			}
		})
	}
	client, began := api.NewClient(l.site, l.creds, site.Node{}), time.Now()
	for state := (api.Recovery{}); !state.Done; time.Sleep(200 * time.Millisecond) {
		state, _ = client.Recover(ctx, api.Recover{}) // no member leads while the records are stored
	}
	b.ReportMetric(time.Since(began).Seconds(), "recovered-s")
	after, _ := client.Status(ctx)
	for ; after.Run == nil || !after.Storage.Sound(0); time.Sleep(time.Second) {
		after, _ = client.Status(ctx)
	}
	b.ReportMetric(time.Since(began).Seconds(), "all-clear-s")
	if after.Run.Number != before.Run.Number || after.Storage.Segments != before.Storage.Segments || after.Backlog.Segments != before.Backlog.Segments {
		b.Errorf("it comes back with %+v and %+v", after.Storage, after.Backlog)
	}
}

// BenchmarkRecovery loses all of control's disks at the production site.
func BenchmarkRecovery(b *testing.B) {
	b.Run("backlog", func(b *testing.B) {
		f := newFills(b, production, time.Minute)
		f.park(4 * 3600)
		f.recoverOnEmptyDisks(b)
	})
	b.Run("fills", func(b *testing.B) {
		f := newFills(b, production, time.Minute)
		f.commit()
		f.ledger = must(ledger.Open(ledger.Config{Nodes: f.site.Nodes, VolumeBlocks: 4096 / *thinning}, f.stored, f.clock()))
		f.now = 2 * f.length // from then on stage two never waits
		f.settle()
		for range *pastFills {
			f.hurry(12 * 3600 / uint64(*thinning))
		}
		f.recoverOnEmptyDisks(b)
	})
}
