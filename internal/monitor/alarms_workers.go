package monitor

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/telemetry"
)

// oneStroke is the time within which deaths of a node's workers count as one. It also leaves stage two the time to show
// whether an event was their cause.
const oneStroke = 10 * time.Second

// crashes follows the deaths of a farm node's workers.
type crashes struct {
	strokes [leastRestarts]time.Time // the latest, with the newest first
	fatal   time.Time                // when the node last proved that an event kills workers
}

func (c *crashes) hear(before, now telemetry.Snapshot, at time.Time) {
	if now.Counters[model.CrashedChildren] > before.Counters[model.CrashedChildren] && at.Sub(c.strokes[0]) >= oneStroke {
		copy(c.strokes[1:], c.strokes[:])
		c.strokes[0] = at
	}
	for label, count := range telemetry.Family(now.Counters, model.AlgorithmFatal) {
		if count > before.Counters[telemetry.Labelled(model.AlgorithmFatal, label)] {
			c.fatal = at
		}
	}
}

// workerAlarms names the farm nodes whose workers waste their time, through no fault of any event.
func workerAlarms(o *observation) {
	recent := func(at time.Time) bool { return o.Time.Sub(at) < restartWindow }
	explained := slices.ContainsFunc(o.pulses, func(p pulse) bool { return recent(p.crashes.fatal) })
	var dying, spinning []string
	for n, p := range o.live(site.Farm) {
		if !explained && recent(p.crashes.strokes[leastRestarts-1]) {
			dying = append(dying, n.Name)
		}
		if p.rate(model.SpinningChildren) > 0 {
			spinning = append(spinning, n.Name)
		}
	}
	o.blame(dying, model.Alarm{
		Name: "workers_dying", Severity: model.Warning, Message: "Judging processes keep dying, and no event has proved to be the cause",
		Action: "Nothing is lost, but judging slows. Read those nodes' logs, and have the release's authors look for a leak of memory.",
	})
	o.blame(spinning, model.Alarm{
		Name: "workers_spinning", Severity: model.Warning, Message: "Judging processes keep a processor busy while they have no event to judge",
		Action: "That starves stage two. Have the release's authors let their threads sleep between calls, and switch to the mended release.",
	})
}
