package farm

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/format/histogram"
	"valmont.example/kestrel/internal/format/ids"
	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/selection/boardwatch"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/judge"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/selection/menu/menutest"
)

// reporterRig is a node's reporter, and the leader that it calls. Run 2 begins at block 5.
type reporterRig struct {
	*testing.T
	histograms *judge.Histograms
	menu       *menu.Menu
	stop       func()

	mu         sync.Mutex
	finalBelow uint64
	down, slow bool // a slow leader answers only a node that is leaving
	last       uint64
	events     map[ids.Run]uint64
}

func newReporterRig(t *testing.T) *reporterRig {
	r := &reporterRig{T: t, histograms: judge.NewHistograms(engine.NewHost(nil), 1), menu: menutest.Parse(t, menutest.Text), finalBelow: 100, events: map[ids.Run]uint64{}}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		(&histogramReporter{control: r, histograms: r.histograms, log: slog.New(slog.DiscardHandler), period: time.Second}).run(ctx)
	})
	r.stop = func() { cancel(); running.Wait() }
	t.Cleanup(r.stop)
	r.count(0) // which only makes the node ask for the menu's histograms
	synctest.Wait()
	return r
}

func (r *reporterRig) AskHistograms(ctx context.Context, q nodeapi.HistogramQuestion) (a nodeapi.HistogramAnswer, _ error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.down || ctx.Err() != nil {
		return a, rpc.ErrUnavailable
	} else if q.Menus[r.menu.Version] == "" {
		a.Menus = map[string]model.DeclaredHistograms{r.menu.Version: {Edition: "1", Specs: boardwatch.Specs(menutest.Boards, nil)}}
	}
	a.Runs, a.Final = map[ids.Fill]model.RunStarts{1: {{Run: 1}, {Run: 2, Block: 5}}}, map[ids.Fill]model.FinalRuns{1: {BelowBlock: r.finalBelow}}
	return a, nil
}

func (r *reporterRig) ReportHistograms(ctx context.Context, report nodeapi.HistogramReport) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.down || ctx.Err() != nil || r.slow && !report.Leaving {
		return rpc.ErrUnavailable
	}
	for i := 0; i < len(report.Parts) && report.Number > r.last; i++ {
		entries, _ := histogram.Entries(report.Parts[i].Counts)
		r.events[report.Parts[i].Run] += entries[0].Events
	}
	r.last = max(r.last, report.Number)
	return nil
}

func (r *reporterRig) count(block uint64) {
	r.histograms.FillBoards(r.menu, 1, block, &event.Event{Offsets: []uint32{event.Absent, event.Absent}}, parcel.SetOf(0))
}

func (r *reporterRig) change(to func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	to()
}

func (r *reporterRig) want(events string) {
	r.Helper()
	r.mu.Lock()
	defer r.mu.Unlock()
	if got := fmt.Sprint(r.events); got != events {
		r.Errorf("the runs have the events %s, want %s", got, events)
	}
}

func TestCountsWaitUntilTheirRunIsFinalAndControlIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReporterRig(t)
		r.change(func() { r.finalBelow = 5 })
		r.count(4)
		r.count(5)
		time.Sleep(10 * time.Second)
		r.want("map[1:1]")
		r.change(func() { r.finalBelow, r.down = 1000, true })
		for block := range uint64(600) {
			r.count(block)
			time.Sleep(time.Second)
		}
		r.change(func() { r.down = false })
		time.Sleep(5 * time.Second)
		r.want("map[1:6 2:596]")
	})
}

func TestANodeReportsItsLastCountsAsItStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newReporterRig(t)
		r.change(func() { r.slow = true })
		r.count(4)
		time.Sleep(2 * time.Second)
		r.count(5)
		r.stop()
		r.want("map[1:1 2:1]")
	})
}

func TestANodeStopsSoonThoughControlIsDown(t *testing.T) {
	for counts, limit := range []time.Duration{0, leavingWait} {
		synctest.Test(t, func(t *testing.T) {
			r, began := newReporterRig(t), time.Now()
			r.change(func() { r.down = true })
			for range counts {
				r.count(1)
			}
			if r.stop(); time.Since(began) != limit {
				t.Errorf("with %d counts, the stop took %v", counts, time.Since(began))
			}
		})
	}
}
