package production

import (
	"context"
	"flag"
	"fmt"
	"syscall"
	"testing"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/segment"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/telemetry"
)

var thinning = flag.Int("thinning", 1, "by how much BenchmarkRecovery shrinks each fill and each manifest, which leaves as many records")

// park takes a run with stage two held, in as many segments as production makes. Each has a slice of each of 17 blocks.
func (f *fills) park(blocks uint64) {
	const span, builders, blocksPerStep = 17, 2040, 100
	f.ledger.HoldStageTwo("operator", true, f.clock())
	run, err := f.ledger.StartRun("operator", userapi.StartRun{Token: "held", Menu: "v1", Block: time.Second}, nil, f.clock())
	f.must(err)
	size := f.disks.blockIDs
	for b := range blocks {
		for i := uint64(0); i < builders && (b%span == span-1 || b == blocks-1); i++ {
			own := make(ids.Set, 0, span)
			for in := b - b%span; in <= b; in++ {
				own = append(own, ids.Range{First: in*size + i*size/builders, End: in*size + (i+1)*size/builders})
			}
			f.disks.write(segment.ID{Name: f.disks.random.Uint64(), Bytes: 1}, &file{fill: ids.Fill(run.Number), ids: own}, f.disks.pair()...)
		}
		_, err = f.ledger.ReportBlocks(nodeapi.BlockReport{Fill: ids.Fill(run.Number), Blocks: []model.BlockCut{{Block: b, First: b * size, End: (b + 1) * size, Menu: "v1"}}}, f.clock())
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
			for pace.Sleep(ctx, nodeapi.SyncPeriod/4) {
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

// BenchmarkNewLeader kills control's leader with four hours of backlog, and with a tenth and three tenths of it.
// The pause is the longest time in which stage two commits nothing.
func BenchmarkNewLeader(b *testing.B) {
	for _, tenths := range []uint64{1, 3, 10} {
		b.Run(fmt.Sprint("tenths=", tenths), func(b *testing.B) {
			f := newFills(b, production, time.Minute)
			f.park(4 * 360 * tenths)
			l, members := f.recoverOnEmptyDisks(b)
			client := nodeapi.NewClient(l.site, l.creds, site.Node{})
			must(0, client.HoldStageTwo(l.ctx, false))
			commits := l.metrics.Counter("commits")
			for _, n := range l.site.Of(site.Farm)[:30] { // each takes four tasks a second, and production has 120
				l.running.Go(func() { l.commitQuickly(n, commits) })
			}
			time.Sleep(5 * time.Second)
			must(0, syscall.Kill(members[must(client.Status(l.ctx)).Leader], syscall.SIGKILL))
			killed, before := time.Now(), commits.Value()
			var pause time.Duration
			for last, seen := killed, before; seen < before+2400; time.Sleep(10 * time.Millisecond) {
				if pause = max(pause, time.Since(last)); commits.Value() > seen {
					last, seen = time.Now(), commits.Value()
				}
			}
			b.ReportMetric(pause.Seconds(), "pause-s")
			b.ReportMetric(time.Since(killed).Seconds()-20, "work-lost-s")
		})
	}
}

func (l *load) commitQuickly(n site.Node, commits *telemetry.Counter) {
	client := nodeapi.NewClient(l.site, l.creds, n)
	defer client.Close()
	for ticks := time.Tick(time.Second / 4); l.ctx.Err() == nil; <-ticks {
		if task, _ := client.Lease(l.ctx, nodeapi.LeaseRequest{Node: n.Name()}); task != nil {
			if commit, err := l.disks.perform(task); err == nil && client.Commit(l.ctx, commit) == nil {
				commits.Add(1)
			}
		}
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
