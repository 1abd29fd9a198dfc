package builder

import (
	"context"
	"log/slog"
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

// trace is where an attempt's time went.
type trace struct {
	took [ended]time.Duration // by stage
	// The readout that was slowest to answer a grant, and how long it took.
	slowest int
	waited  time.Duration
}

// enter ends the attempt's stage and begins another. It needs the shift's lock.
func (a *attempt) enter(next stage) {
	now := time.Now()
	a.trace.took[a.stage] = now.Sub(a.since)
	a.stage, a.since = next, now
}

// account records the times of an attempt that has ended.
func (b *Builder) account(a *attempt, ending wire.Ending) {
	t := &a.trace
	if ending == wire.Durable {
		for stage, took := range t.took {
			b.stageUs[stage].Record(took.Microseconds(), 1)
		}
	}
	if b.Log.Enabled(context.Background(), slog.LevelDebug) {
		b.Log.Debug("slice", "first", a.Range.First, "events", a.Range.Len(), "durable", ending == wire.Durable, "age_ms", a.Age.Milliseconds(),
			"fetch_ms", t.took[fetching].Milliseconds(), "judge_ms", t.took[judging].Milliseconds(), "write_ms", t.took[writing].Milliseconds(),
			"slowest", t.slowest, "waited_ms", t.waited.Milliseconds())
	}
}
