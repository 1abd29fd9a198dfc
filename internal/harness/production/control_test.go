package production

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"valmont.example/kestrel/internal/dispatch/dispatchtest"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/program"
	"valmont.example/kestrel/internal/util/telemetry"
)

var (
	speed    = flag.Float64("speed", 2, "how much faster than production every node's clock runs in BenchmarkControl")
	measured = flag.Duration("measure", time.Minute, "how long BenchmarkControl measures")
)

// These are by the nodes' clocks.
const (
	// taskTime keeps nearly all lanes busy, and so renewing.
	taskTime = 31 * time.Second
	// warmUp outlasts the first block's way to the archive.
	warmUp = 60 * time.Second
)

// sped is how long a time by the nodes' clocks really takes.
func sped(d time.Duration) time.Duration { return time.Duration(float64(d) / *speed) }

// load is the production site's calls on control, each node with a client of its own.
type load struct {
	ctx     context.Context
	site    *site.Site
	creds   *credentials.Set
	disks   *disks
	running sync.WaitGroup
	metrics *telemetry.Set
}

// timed makes a call and records how long it took.
func (l *load) timed(name string, call func() error) {
	began := time.Now()
	if err := call(); err != nil && l.ctx.Err() == nil {
		l.metrics.Counter("failed").Add(1)
	}
	l.metrics.Histogram(name).Record(time.Since(began).Microseconds(), 1)
}

// every repeats fn at a real node's period, sped up, from a random phase.
func (l *load) every(period time.Duration, fn func()) {
	l.running.Go(func() {
		pace.Sleep(l.ctx, rand.N(sped(period)))
		ticker := time.NewTicker(sped(period))
		defer ticker.Stop()
		for ; l.ctx.Err() == nil; <-ticker.C {
			fn()
		}
	})
}

// usualMetrics is about as large as a farm node's.
func usualMetrics() telemetry.Snapshot {
	set := telemetry.NewSet()
	for _, name := range []string{"stage1_ns", "stage2_ns", "store_confirm_us", "residence_us"} {
		set.Counter(name + "_a").Add(1e12)
		set.Counter(name + "_b").Add(1e12)
		set.Gauge(name + "_c").Set(1.0 / 3)
		for value := 10_000.0; value < 1e7; value *= 1.02 {
			set.Histogram(name).Record(int64(value), 1e6)
		}
	}
	return set.Snapshot()
}

// startHeartbeats gives a node a client, with which it sends heartbeats from then on.
func (l *load) startHeartbeats(n site.Node, metrics telemetry.Snapshot) *nodeapi.Client {
	client := nodeapi.NewClient(l.site, l.creds, n)
	context.AfterFunc(l.ctx, client.Close)
	beat := nodeapi.Heartbeat{Node: n, Program: program.ID(), Ready: true, Metrics: metrics}
	l.every(1750*time.Millisecond, func() {
		l.timed("heartbeat", func() error {
			orders, err := client.Heartbeat(l.ctx, beat)
			if orders != nil {
				beat.Seen = orders.Version
			}
			return err
		})
	})
	return client
}

func (l *load) startNode(n site.Node, metrics telemetry.Snapshot) {
	client := l.startHeartbeats(n, metrics)
	if n.Role == site.Store {
		l.every(nodeapi.SyncPeriod*3/4, func() { l.timed("sync", func() error { return l.sync(client, n) }) })
	}
	if n.Role == site.Farm {
		var leases [2]atomic.Uint64 // of the node's two lanes; 0 while a lane has none
		l.running.Go(func() { l.lane(client, n, &leases[0]) })
		l.running.Go(func() { l.lane(client, n, &leases[1]) })
		l.every(client.RenewPeriod(), func() { l.renew(client, leases[:]) })
	}
}

func (l *load) renew(client *nodeapi.Client, leases []atomic.Uint64) {
	var renewals []nodeapi.Renewal
	for i := range leases {
		if lease := leases[i].Load(); lease != 0 {
			renewals = append(renewals, nodeapi.Renewal{Lease: lease, Progress: uint64(time.Now().UnixNano())})
		}
	}
	if len(renewals) == 0 {
		return
	}
	l.timed("renew", func() error {
		lost, err := client.Renew(l.ctx, renewals)
		for _, lease := range lost {
			for i := range leases {
				leases[i].CompareAndSwap(lease, 0)
			}
		}
		return err
	})
}

func (l *load) sync(client *nodeapi.Client, n site.Node) (err error) {
	for urgent, calls := true, 0; urgent && err == nil && calls < 4; calls++ {
		urgent, err = l.disks.sync(l.disks.stores[n.Index], func(request nodeapi.StoreSync) (nodeapi.StoreOrders, error) { return client.StoreSync(l.ctx, request) })
	}
	return err
}

func (l *load) lane(client *nodeapi.Client, n site.Node, lease *atomic.Uint64) {
	for pace.Sleep(l.ctx, rand.N(4*time.Second)); l.ctx.Err() == nil; {
		task, err := client.Lease(l.ctx, nodeapi.LeaseRequest{Node: n.Name()})
		if task == nil || err != nil {
			continue
		}
		lease.Store(task.Lease)
		l.metrics.Counter("leases").Add(1)
		for end := time.Now().Add(sped(taskTime)); lease.Load() != 0 && task.Kind == nodeapi.Judge && time.Now().Before(end) && pace.Sleep(l.ctx, sped(time.Second)); {
		}
		if lease.Swap(0) == 0 {
			continue
		}
		if commit, err := l.disks.perform(task); err == nil {
			l.timed(string(task.Kind), func() error { return client.Commit(l.ctx, commit) })
		}
	}
}

// startBeam starts a run with real-sized slices, and watches it as the control room does.
func (l *load) startBeam(b *testing.B, client *nodeapi.Client) {
	version := must(client.PutMenu(l.ctx, "none", menu.None)).Version
	var fill ids.Fill
	for tries := 0; fill == 0; tries++ {
		if run, err := client.StartRun(l.ctx, userapi.StartRun{Menu: version}); err == nil {
			fill = ids.Fill(run.Number)
		} else if pace.Sleep(l.ctx, 200*time.Millisecond); tries == 100 {
			b.Fatal(err)
		}
	}
	t := newTaking(fill, dispatchtest.Config{
		Builders: production.Farm, EventBytes: dispatchtest.EventBytes, Step: 5 * time.Millisecond, FaultEvery: time.Second,
	}, time.Hour, timing.SealAfter(production.Farm), l.disks)
	began, told := time.Now(), uint64(0)
	l.every(beamStep, func() {
		t.advanceTo(time.Duration(float64(time.Since(began)) * *speed))
		if report := t.blocks(told, version); len(report.Blocks) > 0 {
			l.timed("blocks", func() (err error) { told, err = client.ReportBlocks(l.ctx, report); return err })
		}
	})
	l.every(time.Second, func() { l.timed("status", func() error { _, err := client.Status(l.ctx); return err }) })
}

// BenchmarkControl has three real members serve the production site at twice its
// speed. It keeps up if its lag does not grow. It needs 15,000 open files.
func BenchmarkControl(b *testing.B) {
	ctx, stop := context.WithCancel(b.Context())
	l := &load{ctx: ctx, site: localSite(production, b.TempDir()), metrics: telemetry.NewSet()}
	defer l.running.Wait()
	defer stop()
	l.creds, l.disks = nodeCredentials(b, l.site), newDisks(l.site.Of(site.Store), dispatchtest.Rate, 1<<50)
	metrics, client := usualMetrics(), nodeapi.NewClient(l.site, l.creds, site.Node{})
	members := startMembers(b, l.site)
	must(client.Status(ctx))
	for _, n := range l.site.Nodes {
		if n.Role != site.Control {
			l.startNode(n, metrics)
		}
	}
	l.startBeam(b, client)
	time.Sleep(sped(warmUp))
	first, before := must(client.Status(ctx)), l.metrics.Snapshot()
	cpu := cpuSeconds(members[first.Leader])
	lags := watchLag(ctx, client)
	last, after := must(client.Status(ctx)), l.metrics.Snapshot()

	seconds := last.Time.Sub(first.Time).Seconds()
	for _, name := range []string{"heartbeat", "renew", "sync", "judge", "archive", "status"} {
		took := after.Histograms[name].Since(before.Histograms[name])
		b.Logf("%-9s %7.1f calls/s, p50 %5.1f ms, p99 %6.1f ms", name, float64(took.Count())/seconds, float64(took.Quantile(0.5))/1000, float64(took.Quantile(0.99))/1000)
	}
	b.Logf("the leader was %s and is %s, with %d open files", first.Leader, last.Leader, openFiles(members[last.Leader]))
	b.Logf("the backlog went from %+v to %+v", first.Backlog, last.Backlog)
	b.Logf("open blocks, second by second: %v", lags)
	b.ReportMetric(slope(lags), "lag-growth-blocks/s")
	b.ReportMetric(slices.Max(lags), "most-open-blocks")
	b.ReportMetric(float64(last.Run.Complete-first.Run.Complete)/seconds, "blocks/s")
	b.ReportMetric(float64(after.Counters["failed"]-before.Counters["failed"]), "failed-calls")
	b.ReportMetric((cpuSeconds(members[first.Leader])-cpu)/seconds, "leader-cores")
	b.ReportMetric(databaseMB(l.site.NodeDir(l.site.Of(site.Control)[0])), "etcd-MB")
	b.ReportMetric(takeOver(ctx, client, members[last.Leader], last.Backlog.Leases).Seconds(), "takeover-s")
}

// watchLag returns the number of open blocks at each second of the measurement.
func watchLag(ctx context.Context, client *nodeapi.Client) (lags []float64) {
	for began := time.Now(); time.Since(began) < *measured; {
		time.Sleep(time.Until(began.Add(time.Duration(len(lags)+1) * time.Second)))
		lags = append(lags, float64(must(client.Status(ctx)).Backlog.OpenBlocks))
	}
	return lags
}

// slope fits a line by least squares. Blocks close in bursts, so the two ends alone mislead.
func slope(values []float64) float64 {
	var covariance, variance float64
	for i, value := range values {
		x := float64(i) - float64(len(values)-1)/2
		covariance, variance = covariance+x*value, variance+x*x
	}
	return covariance / variance
}

// takeOver kills the leader, and returns the time until half as many leases are held again.
func takeOver(ctx context.Context, client *nodeapi.Client, leader, leases int) time.Duration {
	began := time.Now()
	must(0, syscall.Kill(leader, syscall.SIGKILL))
	for pace.Sleep(ctx, 200*time.Millisecond) && must(client.Status(ctx)).Backlog.Leases < leases/2 {
	}
	return time.Since(began)
}
