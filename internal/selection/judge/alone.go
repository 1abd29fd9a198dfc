package judge

import (
	"context"
	"errors"
	"fmt"

	"valmont.example/kestrel/internal/format/parcel"
)

// maxBlamelessTries is how many children may die on one event, outside any algorithm, before all are blamed.
const maxBlamelessTries = 3

// judgeAlone judges one event in a child that has done nothing else, so that only the event can have caused the child's
// death. If the child dies, it tries again without the instance that the child died in, so that all other lines judge
// the event as usual. The outcome is TimedOut if the watchdog ended a child. It fails only if children die even when they run no algorithm.
func judgeAlone(ctx context.Context, config PoolConfig, b Batch, panicked *bool) (_ parcel.Outcome, fatal bool, err error) {
	config.Workers = 1
	alone, err := newPool(config, 0)
	if err != nil {
		return parcel.Outcome{}, false, err
	}
	defer func() { err = errors.Join(err, alone.Close()) }()
	var culprit int
	var timedOut bool
	b.Skip, b.alone, b.onResult = nil, true, func(_ int, r *result) {
		culprit, *panicked, timedOut = int(r.culprit), r.panicked, timedOut || r.death == hung
	}
	for blameless := 0; blameless < 2*maxBlamelessTries; {
		var out [1]parcel.Outcome
		_, err := alone.Judge(ctx, b, out[:])
		switch err = errors.Join(err, ctx.Err()); {
		case err != nil:
			return parcel.Outcome{}, false, err
		case out[0].Reason != parcel.Suspect:
			alone.measures.recordTrial(b.Menu)
			out[0].TimedOut = timedOut && out[0].Reason == parcel.Debug
			return out[0], !b.fatal.Empty(), nil
		case culprit != noAlgorithm:
			b.fatal = b.fatal.Union(parcel.SetOf(culprit))
		default:
			if blameless++; blameless == maxBlamelessTries {
				b.fatal = b.Menu.Instances(parcel.SetBelow(len(b.Menu.Algorithms)))
			}
		}
	}
	return parcel.Outcome{}, false, fmt.Errorf("judging processes keep dying on event %d of run %d, with no algorithm to blame", b.IDs[0], b.Fill)
}
