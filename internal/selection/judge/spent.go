package judge

// A panic may be its worker's fault, as when the worker has leaked all its memory, and no line should be switched off for that.
// Repeating every panic in a fresh worker would cost too much. So one is drawn by lot from all since the last, and stands for them.

import (
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/telemetry"
)

// leastRepeatPause is the least time between two repeats. One that needs a long set-up gets a fifth of a core.
const leastRepeatPause = 250 * time.Millisecond

// panicLot has the panics that no repeat has stood for yet.
type panicLot struct {
	mu     sync.Mutex
	events int64
	drawn  probe
	busy   bool // repeatPanics is running
}

// notePanic takes a batch of one event, on which an algorithm has panicked in a worker that is not fresh.
func (p *Pool) notePanic(b Batch) {
	if p.config.Metrics == nil {
		return
	}
	p.measures.Counter(model.PanicsRepeated).Add(0) // so that control waits for the repeat
	lot := &p.panics
	lot.mu.Lock()
	defer lot.mu.Unlock()
	if lot.events++; rand.N(lot.events) == 0 {
		lot.drawn = p.probeOf(b)
	}
	if !lot.busy && lot.events > 1 { // a lone panic is not worth a set-up
		lot.busy = true
		p.running.Go(p.repeatPanics)
	}
}

func (lot *panicLot) take() (drawn probe, events int64) {
	lot.mu.Lock()
	defer lot.mu.Unlock()
	drawn, events = lot.drawn, lot.events
	lot.drawn, lot.events, lot.busy = probe{}, 0, events > 0
	return drawn, events
}

func (p *Pool) repeatPanics() {
	for drawn, events := p.panics.take(); events > 0 && p.closed.Err() == nil; drawn, events = p.panics.take() {
		began, found, stage := time.Now(), telemetry.NewSet(), drawn.countedStage()
		if err := p.try(drawn, found); err != nil && p.closed.Err() == nil {
			slog.Warn("cannot repeat a panic in a fresh worker", "error", err)
		}
		for label := range telemetry.Family(found.Snapshot().Counters, model.AlgorithmPanics[stage]) {
			version, algorithm := model.SplitAlgorithmLabel(label)
			p.measures.add(model.AlgorithmFreshPanics[stage], version, algorithm, events)
		}
		p.measures.Counter(model.PanicsRepeated).Add(1)
		pace.Sleep(p.closed, max(leastRepeatPause, 4*time.Since(began)))
	}
}
