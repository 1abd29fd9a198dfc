package fill

import (
	"testing"

	"valmont.example/kestrel/internal/launch"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestOnlyAQueueOrALongWaitShowsThatTheSiteFellBehind(t *testing.T) {
	for name, c := range map[string]struct {
		waitedUs, events int64
		behind           bool
	}{
		"one slice was late":      {700_000, 100, false},
		"one slice was very late": {900_000, 100, true},
		"a second of beam queued": {500_000, 10_000, true},
		"the queue stayed short":  {350_000, 100_000, false},
	} {
		e, metrics := goodFill(t), telemetry.NewSet()
		metrics.Histogram("residence_us").Record(40_000, 300_000-c.events)
		metrics.Histogram("residence_us").Record(c.waitedUs, c.events)
		e.seen[launch.LocalHost] = measurements{Metrics: metrics.Snapshot()}
		if got := e.fellBehind(e.report()); got != c.behind {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
