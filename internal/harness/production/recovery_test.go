package production

import (
	"context"
	"flag"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/telemetry"
)

var thinning = flag.Int("thinning", 1, "by how much BenchmarkRecovery shrinks each fill and each manifest, which leaves as many records")

// recoverOnEmptyDisks starts three real control members beside the stores as they are, and times the recovery.
// The stores go on calling until the benchmark ends.
func (f *fills) recoverOnEmptyDisks(b *testing.B) (l *load, members map[string]int) {
	before := f.ledger.Status(f.clock())
	f.Logf("%d runs, %d segments of which %d wait, %d records", before.Run.Number, before.Storage.Segments, before.Backlog.Segments, len(f.stored))
	f.ledger, f.stored = nil, nil
	ctx := b.Context()
	l = &load{ctx: ctx, site: f.site, disks: f.disks, creds: nodeCredentials(b, f.site), metrics: telemetry.NewSet()}
	b.Cleanup(l.running.Wait)
	members = startMembers(b, l.site)
	for _, n := range l.site.Of(site.Store) {
		client := nodeapi.NewClient(l.site, l.creds, n)
		context.AfterFunc(ctx, client.Close)
		l.running.Go(func() {
			for pace.Sleep(ctx, nodeapi.SyncPeriod*3/4) {
				_ = l.sync(client, n) // it is repeated
			}
		})
	}
	client, began := nodeapi.NewClient(l.site, l.creds, site.Node{}), time.Now()
	for state := (userapi.Recovery{}); !state.Done; time.Sleep(200 * time.Millisecond) {
		state, _ = client.Recover(ctx, userapi.Recover{}) // no member leads while the records are stored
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
	return l, members
}

// commitQuickly does four tasks a second. After a pause it does up to four at once.
func (l *load) commitQuickly(n site.Node) {
	client := nodeapi.NewClient(l.site, l.creds, n)
	context.AfterFunc(l.ctx, client.Close)
	for range 4 {
		l.every(time.Second, func() {
			if task, _ := client.Lease(l.ctx, nodeapi.LeaseRequest{Node: n.Name()}); task != nil {
				l.metrics.Counter("leases").Add(1)
				if commit, err := l.disks.perform(task); err == nil {
					_ = client.Commit(l.ctx, commit) // the task is given out again if that fails
				}
			}
		})
	}
}

// BenchmarkRecovery loses all of control's disks at the production site, after many fills.
func BenchmarkRecovery(b *testing.B) {
	f := newFills(b, production, time.Minute)
	f.commit()
	f.ledger = must(ledger.Open(ledger.Config{Nodes: f.site.Nodes, VolumeBlocks: 4096 / *thinning}, f.stored, f.clock()))
	f.now = 2 * f.length // from then on stage two never waits
	f.settle()
	for range *pastFills {
		f.hurry(12 * 3600 / uint64(*thinning))
	}
	f.recoverOnEmptyDisks(b)
}
