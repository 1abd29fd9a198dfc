package judge

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/util/pace"
	"valmont.example/kestrel/internal/util/telemetry"
)

const (
	// probeMemory is how soon a suspect must follow the last to be probed.
	probeMemory = 20 * time.Second
	// longestProbePause leaves a hang's probes a fifth of one core. Probes that need a long set-up get no more.
	longestProbePause = 8 * time.Second
)

// probes tries a few of stage one's suspects alone, at once. That decides nothing. It only tells control whether an
// algorithm is failing or slow, which stage two's trials would tell hours later if it lags or is held.
type probes struct {
	wanted atomic.Bool
	next   chan probe // has room for the one that is wanted
}

// probe is a batch of one event, and a copy of its fragments.
type probe struct {
	Batch
	fragments []byte
}

// offerProbe copies a suspect, if one is wanted.
func (p *Pool) offerProbe(b Batch) {
	if !b.judgesWhole() || b.Full || !p.probes.wanted.CompareAndSwap(true, false) {
		return
	}
	next := p.probeOf(b)
	next.onProbe = p.limits.noteProbe
	p.probes.next <- next
}

func (p *Pool) probeOf(b Batch) probe {
	arena := p.config.Arena
	e := event.Event{Data: arena.Bytes, Offsets: arena.Offsets(b.OffsetsAt, b.Boards)}
	return probe{Batch{Menu: b.Menu, Full: b.Full, Setting: b.Setting, Fill: b.Fill, Boards: b.Boards, IDs: []uint64{b.IDs[0]}}, e.AppendTo(nil)}
}

// runProbes runs until the pool closes. The longer suspects keep coming, the fewer it tries.
func (p *Pool) runProbes() {
	var pause time.Duration
	for since := (time.Time{}); ; since = time.Now() {
		select {
		case <-p.closed.Done():
			return
		case next := <-p.probes.next:
			if time.Since(since) > probeMemory {
				pause = 0
			} else {
				began := time.Now()
				if err := p.try(next, p.config.Metrics); err != nil && p.closed.Err() == nil {
					slog.Warn("cannot try a suspect alone", "error", err)
				}
				longest := max(longestProbePause, 4*time.Since(began))
				pace.Sleep(p.closed, pause)
				pause = min(2*pause+time.Second, longest)
			}
			p.probes.wanted.Store(true)
		}
	}
}

func (p *Pool) try(next probe, metrics *telemetry.Set) error {
	table := (4*next.Boards + 7) &^ 7
	arena, err := engine.NewArena(table + len(next.fragments))
	if err != nil {
		return err
	}
	end := table + copy(arena.Bytes[table:], next.fragments)
	event.Index(arena.Bytes, table, end, uint32(next.Fill), next.IDs[0], 0, arena.Offsets(0, next.Boards))
	_, _, err = judgeAlone(p.closed, PoolConfig{Arena: arena, Host: p.config.Host, Priority: p.config.Priority, Quiet: true, Metrics: metrics}, next.Batch, new(bool))
	return errors.Join(err, arena.Close())
}
