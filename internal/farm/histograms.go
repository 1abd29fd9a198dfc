package farm

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/siteversion"
	"valmont.example/kestrel/internal/util/pace"
)

// histogramReporter fetches the histograms that a node is to fill, and brings their counts to control. It keeps counts
// until control has stored them, so a change of leader loses none.
type histogramReporter struct {
	node.Env
	histograms *judge.Histograms
	period     time.Duration
	reports    uint64
}

// reportHistograms returns when ctx ends.
func reportHistograms(ctx context.Context, env node.Env, histograms *judge.Histograms) {
	r := &histogramReporter{Env: env, histograms: histograms, period: nodeapi.HistogramPeriod(len(env.Site.Of(site.Farm)))}
	for env.SiteVersion() < siteversion.Third {
		if !pace.Sleep(ctx, 250*time.Millisecond) {
			return
		}
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	asking.Go(func() { // a new menu does not wait for a report that control is holding
		for histograms.NewMenu.Await(ctx) {
			r.ask(ctx, nil)
		}
	})
	// The jitter spreads out the nodes, which control answers all at once.
	for next := time.Now().Add(rand.N(r.period)); pace.Sleep(ctx, time.Until(next)); {
		next = time.Now().Add(r.period*3/4 + rand.N(r.period/2))
		r.report(ctx, histograms.Take())
	}
}

// ask also declares any histograms that have changed.
func (r *histogramReporter) ask(ctx context.Context, fills []ids.Fill) (answer nodeapi.HistogramAnswer) {
	question := nodeapi.HistogramQuestion{Menus: r.histograms.Menus(), Fills: fills}
	if len(question.Menus) == 0 {
		return answer
	}
	r.insist(ctx, func() (err error) {
		answer, err = r.Control.AskHistograms(ctx, question)
		return err
	})
	for version, declared := range answer.Menus {
		if err := r.histograms.Declare(version, declared.Edition, declared.Specs, declared.Watch); err != nil {
			r.Log.Warn("cannot fill a menu's histograms", "menu", version, "error", err)
		}
	}
	return answer
}

// report asks where the runs begin only after their blocks were judged, so the answer is final for those blocks.
func (r *histogramReporter) report(ctx context.Context, gathered judge.Gathered) {
	runs := r.ask(ctx, gathered.Fills()).Runs
	r.reports++
	report := nodeapi.HistogramReport{Node: r.Node.Name(), Boot: r.Boot, Number: r.reports}
	gathered.ByRun(func(fill ids.Fill, block uint64) ids.Run { return runs[fill].RunOf(block) }, func(run ids.Run, menu string, counts []byte) {
		report.Parts = append(report.Parts, nodeapi.HistogramCounts{Run: run, Menu: menu, Counts: counts})
	})
	if len(report.Parts) > 0 {
		r.insist(ctx, func() error { return r.Control.ReportHistograms(ctx, report) })
	}
}

// insist repeats a call for as long as no leader answers it.
func (r *histogramReporter) insist(ctx context.Context, call func() error) {
	err := call()
	for (errors.Is(err, rpc.ErrUnavailable) || errors.Is(err, rpc.ErrNotReady)) && pace.Sleep(ctx, rand.N(r.period)) {
		err = call()
	}
	if err != nil && ctx.Err() == nil {
		r.Log.Warn("control refuses a call about histograms", "error", err)
	}
}
