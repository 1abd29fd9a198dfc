package readout

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/util/telemetry"
)

// leavingAt is a connection whose last piece leaves the port at that time.
type leavingAt time.Time

func (l leavingAt) WaitsForPort() bool { return time.Now().Before(time.Time(l)) }

func TestAPortsLoadIsTheShareOfTimeInWhichPiecesWaitForIt(t *testing.T) {
	for _, busy := range []float64{0, 0.3, 1} {
		synctest.Test(t, func(t *testing.T) {
			const apart = 100 * time.Millisecond
			p := portLoad{metrics: &telemetry.Set{}}
			for range 100 {
				p.sending(time.Now(), leavingAt(time.Now().Add(time.Duration(busy*float64(apart)))))
				time.Sleep(apart)
			}
			got := float64(p.metrics.Counter(model.PortBusySamples).Value()) / float64(p.metrics.Counter(model.PortSamples).Value())
			if math.Abs(got-busy) > 0.05 {
				t.Errorf("a port that is busy for %v of the time has a load of %.2f", busy, got)
			}
		})
	}
}
