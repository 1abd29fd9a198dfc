package monitor

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"valmont.example/kestrel/internal/health"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

func TestTheInputRateIsRightThoughHeartbeatsArriveUnevenly(t *testing.T) {
	const perS = 200_000
	for _, stopped := range []int{0, 300} {
		random, start := rand.New(rand.NewPCG(1, 2)), time.Unix(1e9, 0)
		o := &observation{Status: &model.Status{}}
		for i := range 480 {
			after := func(seconds int64) health.Pulse {
				delay, events := time.Duration(random.Int64N(int64(500*time.Millisecond))), seconds*perS
				if i < stopped {
					events = 0
				}
				metrics := telemetry.Snapshot{Counters: map[string]int64{"events_in": events}}
				return health.Pulse{Heartbeat: &nodeapi.Heartbeat{Metrics: metrics}, At: start.Add(time.Duration(seconds)*time.Second + delay)}
			}
			o.pulses = append(o.pulses, pulse{base: after(0), last: after(2), measured: true})
			o.Nodes = append(o.Nodes, model.NodeStatus{Role: site.Readout, Alive: true})
		}
		o.addRates(nil)
		if math.Abs(o.Rates.Input/perS-1) > 0.02 {
			t.Errorf("with %d readouts' boards stopped, a steady %d events/s show as %.0f", stopped, perS, o.Rates.Input)
		}
	}
}
