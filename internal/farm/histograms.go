package farm

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/node"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
)

const (
	// leavingWait is how long a node that is stopping tries to hand over its last counts. Its supervisor waits for 3 s.
	leavingWait = 2 * time.Second
	// reportBytes is the counts after which a further report is begun, so that each fits in a request.
	reportBytes = rpc.MaxRequestBytes / 8
)

// histogramControl is the part of a [nodeapi.Client] that a histogramReporter uses.
type histogramControl interface {
	AskHistograms(context.Context, nodeapi.HistogramQuestion) (nodeapi.HistogramAnswer, error)
	ReportHistograms(context.Context, nodeapi.HistogramReport) error
}

// histogramReporter fetches the histograms that a node is to fill, and brings their counts to control. It keeps counts
// until control has stored them, so a change of leader loses none.
type histogramReporter struct {
	control    histogramControl
	histograms *judge.Histograms
	log        *slog.Logger
	period     time.Duration

	newest  nodeapi.HistogramReport   // has the node's name and boot, and the last number that it has used
	unsent  []nodeapi.HistogramReport // in order, since control takes an earlier number for a repeat
	waiting judge.Gathered            // for their runs
}

// reportHistograms returns once ctx has ended, and the last counts have been reported.
func reportHistograms(ctx context.Context, env node.Env, histograms *judge.Histograms) {
	r := &histogramReporter{
		control: env.Control, histograms: histograms, log: env.Log, period: nodeapi.HistogramPeriod(len(env.Site.Of(site.Farm))),
		newest: nodeapi.HistogramReport{Node: env.Node.Name(), Boot: env.Boot},
	}
	r.run(ctx)
}

func (r *histogramReporter) run(ctx context.Context) {
	var asking sync.WaitGroup
	defer asking.Wait()
	asking.Go(func() { // a new menu does not wait for a report that control is holding
		for r.histograms.NewMenu.Await(ctx) {
			r.ask(ctx, nil)
		}
	})
	// The jitter spreads out the nodes, which control answers all at once.
	for next := time.Now().Add(rand.N(r.period)); pace.Sleep(ctx, time.Until(next)); {
		next = time.Now().Add(r.period*3/4 + rand.N(r.period/2))
		r.waiting = append(r.waiting, r.histograms.Take()...)
		r.report(ctx, false)
	}
	if r.waiting = append(r.waiting, r.histograms.Take()...); len(r.waiting)+len(r.unsent) > 0 {
		last, cancel := context.WithTimeout(context.WithoutCancel(ctx), leavingWait)
		defer cancel()
		r.report(last, true)
	}
}

// ask also declares any histograms that have changed. The answer is empty if the call has failed.
func (r *histogramReporter) ask(ctx context.Context, fills []ids.Fill) (answer nodeapi.HistogramAnswer) {
	question := nodeapi.HistogramQuestion{Menus: r.histograms.Menus(), Fills: fills}
	if len(question.Menus) == 0 {
		return answer
	}
	r.insist(ctx, func() (err error) {
		answer, err = r.control.AskHistograms(ctx, question)
		return err
	})
	for version, declared := range answer.Menus {
		if err := r.histograms.Declare(version, declared.Edition, declared.Specs, declared.Watch); err != nil {
			r.log.Warn("cannot fill a menu's histograms", "menu", version, "error", err)
		}
	}
	return answer
}

// report sends the waiting counts whose runs are final. It asks where the runs begin only after their blocks were judged.
func (r *histogramReporter) report(ctx context.Context, leaving bool) {
	answer := r.ask(ctx, r.waiting.Fills())
	var sums []judge.RunCounts
	sums, r.waiting = r.waiting.ByRun(answer.Locate)
	bytes := reportBytes
	for _, sum := range sums {
		if bytes >= reportBytes {
			r.newest.Number++
			r.unsent, bytes = append(r.unsent, r.newest), 0
		}
		report := &r.unsent[len(r.unsent)-1]
		report.Parts, bytes = append(report.Parts, nodeapi.HistogramCounts(sum)), bytes+len(sum.Counts)
	}
	for ; len(r.unsent) > 0; r.unsent = slices.Delete(r.unsent, 0, 1) {
		r.unsent[0].Leaving = leaving
		if r.insist(ctx, func() error { return r.control.ReportHistograms(ctx, r.unsent[0]) }); ctx.Err() != nil {
			return
		}
	}
}

// insist repeats a call for as long as no leader answers it.
func (r *histogramReporter) insist(ctx context.Context, call func() error) {
	err := call()
	for (errors.Is(err, rpc.ErrUnavailable) || errors.Is(err, rpc.ErrNotReady)) && pace.Sleep(ctx, rand.N(r.period)) {
		err = call()
	}
	if err != nil && ctx.Err() == nil {
		r.log.Warn("control refuses a call about histograms", "error", err)
	}
}
