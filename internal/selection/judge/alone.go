package judge

import (
	"context"
	"errors"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/selection/engine"
)

// judgeAlone judges one event in a worker that has done nothing else, so that only the event can have caused the worker's
// death. If the worker dies, it tries again without the instance that the worker died in, so that all other lines judge
// the event as usual. The outcome is TimedOut if the watchdog ended a worker.
func judgeAlone(ctx context.Context, config PoolConfig, b Batch, panicked *bool) (_ parcel.Outcome, fatal bool, err error) {
	config.Workers = 1
	alone, err := newPool(config, 0)
	if err != nil {
		return parcel.Outcome{}, false, err
	}
	defer func() { err = errors.Join(err, alone.Close()) }()
	var culprit int
	var timedOut bool
	onProbe := b.onProbe
	b.Skip, b.alone, b.onResult = nil, true, func(_ int, r *result) {
		if onProbe != nil {
			onProbe(r.longest)
		}
		culprit, *panicked, timedOut = r.culprit, r.panicked, timedOut || r.death == engine.Hung
	}
	for {
		var out [1]parcel.Outcome
		_, err := alone.Judge(ctx, b, out[:])
		if err = errors.Join(err, ctx.Err()); err != nil {
			return parcel.Outcome{}, false, err
		}
		if out[0].Reason != parcel.Suspect {
			alone.measures.recordTrial(b.Menu)
			out[0].TimedOut = timedOut && out[0].Reason == parcel.Debug
			return out[0], !b.fatal.Empty(), nil
		}
		b.fatal = b.fatal.Union(parcel.SetOf(culprit))
	}
}
