package judge

import (
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/selection/engine"
	"valmont.example/kestrel/internal/selection/menu"
	"valmont.example/kestrel/internal/util/telemetry"
)

// recheckEvery bounds how often each stage copies an event for a Rechecker.
const recheckEvery = 20 * time.Millisecond

// Rechecker judges a small sample of decided events again: later, alone, and in another worker. That shows a release which
// decides by the clock, by chance or by other events. Stage two repeats stage one only for the events that it has parked.
// A difference is reported, and changes no decision. The worker runs only on processor time that is idle.
//
// A nil Rechecker wants no events.
type Rechecker struct {
	sideWorker
	metrics *telemetry.Set
	turns   [2]*rate.Limiter // by stage
	logged  rate.Sometimes
}

// NewRechecker returns a checker for a node with that many workers.
func NewRechecker(host *engine.Host, workers int, metrics *telemetry.Set) *Rechecker {
	return &Rechecker{
		sideWorker: sideWorker{host: host, workers: workers, priority: engine.AlwaysIdle, next: make(chan sideCase, 2)}, metrics: metrics,
		turns:  [2]*rate.Limiter{rate.NewLimiter(rate.Every(recheckEvery), 1), rate.NewLimiter(rate.Every(recheckEvery), 1)},
		logged: rate.Sometimes{Interval: 10 * time.Second},
	}
}

// Wants reports whether stage 1 or 2 should copy an event now, and Offer it. The built-in algorithms are left to their tests.
func (r *Rechecker) Wants(stage int, m *menu.Menu) bool {
	return r != nil && m.Release[stage-1] != "" && r.hasRoom() && r.turns[stage-1].Allow()
}

// Offer takes over an event's bytes, with the outcome that a stage has given it. It never waits.
func (r *Rechecker) Offer(stage int, c Case, first parcel.Outcome) {
	if !isPlain(first) {
		return
	}
	r.offer(sideCase{Case: c, full: stage == 2, report: func(second parcel.Outcome) {
		if !isPlain(second) {
			return
		}
		r.metrics.Counter(model.RecheckedEvents).Add(1)
		if first.Passed == second.Passed && first.Fired == second.Fired {
			return
		}
		release := model.ShortHash(c.Menu.Release[stage-1])
		r.metrics.Counter(telemetry.Labelled(model.UnrepeatableEvents, release)).Add(1)
		r.metrics.Gauge(telemetry.Labelled(model.LastUnrepeatable, release)).Set(float64(time.Now().Unix()))
		r.logged.Do(func() {
			differing := func(a, b parcel.Set) parcel.Set { return a.Minus(b).Union(b.Minus(a)) }
			lines := c.Menu.LineNames(differing(first.Passed, second.Passed).Union(differing(first.Fired, second.Fired)))
			slog.Error("an event got another answer when it was judged again", "release", release, "stage", stage, "lines", lines, "fill", c.Fill, "id", c.ID)
		})
	}})
}

// isPlain reports whether every line that was to judge an event has done so. Failures have their own trials and alarms.
func isPlain(o parcel.Outcome) bool {
	return o.Failed.Empty() && !o.Partly && o.Reason != parcel.Debug && (o.Reason.Final() || o.Reason == parcel.Parked)
}
