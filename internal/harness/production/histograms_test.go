package production

import (
	"context"
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/launch"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/scenario"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/telemetry"
)

// BenchmarkHistograms measures what the leader spends on 200 histograms from each of production's farm nodes, with a count
// in every bin of every report. It is given for production's speed, and includes one screen of the control room.
func BenchmarkHistograms(b *testing.B) {
	ctx, stop := context.WithCancel(b.Context())
	l := &load{ctx: ctx, site: localSite(production, b.TempDir()), metrics: telemetry.NewSet()}
	defer l.running.Wait()
	defer stop()
	l.creds, l.disks = nodeCredentials(b, l.site), newDisks(l.site.Of(site.Store), 1, 1<<50)
	client, members := nodeapi.NewClient(l.site, l.creds, site.Node{}), startMembers(b, l.site)
	for _, n := range l.site.Of(site.Store) {
		l.startNode(n, usualMetrics())
	}
	text := launch.MenuText(scenario.Scenario{Menu: scenario.Mix{Histograms: 200}}, 0)
	stored, err := client.PutMenu(ctx, "menu", text)
	for tries := 0; err != nil && tries < 100 && pace.Sleep(ctx, 200*time.Millisecond); tries++ { // until the stores have been heard
		stored, err = client.PutMenu(ctx, "menu", text)
	}
	declared, leader := must(client.MenuHistograms(ctx, must(stored, err).Version)), members[must(client.Status(ctx)).Leader]
	part, cells := nodeapi.HistogramCounts{Run: 1, Menu: stored.Version}, 0
	for _, s := range declared.Specs {
		part.Counts, cells = histogram.Append(part.Counts, s.ID(), 150_000, 150_000, slices.Repeat([]uint64{1000}, s.Cells())), cells+s.Cells()
	}
	cores := func(span time.Duration) float64 {
		before := cpuSeconds(leader)
		time.Sleep(span)
		return (cpuSeconds(leader) - before) / span.Seconds() / *speed
	}
	time.Sleep(sped(5 * time.Second)) // for the stores to join
	without, period := cores(*measured/4), nodeapi.HistogramPeriod(production.Farm)

	for _, n := range l.site.Of(site.Farm) {
		own, report := nodeapi.NewClient(l.site, l.creds, n), nodeapi.HistogramReport{Node: n.Name(), Parts: []nodeapi.HistogramCounts{part}}
		context.AfterFunc(ctx, own.Close)
		question := nodeapi.HistogramQuestion{Menus: map[string]string{stored.Version: declared.Edition}, Fills: []ids.Fill{1}}
		l.every(period, func() {
			report.Number++
			l.timed("ask", func() error { _, err := own.AskHistograms(ctx, question); return err })
			l.timed("report", func() error { return own.ReportHistograms(ctx, report) })
		})
	}
	l.every(2*time.Second, func() {
		l.timed("screen", func() error {
			_, err := client.Histograms(ctx, userapi.HistogramQuery{Limit: 12, Recent: time.Minute, Compare: true})
			return err
		})
	})
	time.Sleep(sped(period) * 3 / 2) // for the handshakes
	before := l.metrics.Snapshot()
	with := cores(*measured)
	after := l.metrics.Snapshot()
	b.Logf("a report has %d cells in %d bytes; the leader took %.3f cores without reports", cells, len(part.Counts), without)
	b.ReportMetric(with-without, "leader-cores")
	b.ReportMetric(float64(after.Histograms["report"].Since(before.Histograms["report"]).Count())/measured.Seconds() / *speed, "reports/s")
	b.ReportMetric(float64(after.Counters["failed"]-before.Counters["failed"]), "failed-calls")
}
