package monitor

import (
	"fmt"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/site"
)

const (
	// mostSkew is how far a readout's clock may be from that of control's leader, which sets a run's start.
	mostSkew = 250 * time.Millisecond
	// skewBeats is the number of heartbeats in one reading. Network delay makes a clock seem behind, so the least
	// delayed heartbeat counts.
	skewBeats = 16
)

// skew measures how far a node's clock is ahead of this one's.
type skew struct {
	ahead time.Duration // the result of the last complete reading
	most  time.Duration
	beats int
}

func (s *skew) hear(beat nodeapi.Heartbeat, now time.Time) {
	if beat.ClockNs == 0 { // a node that only asks for the site's version gives no time
		return
	}
	if ahead := time.Duration(beat.ClockNs - now.UnixNano()); s.beats == 0 || ahead > s.most {
		s.most = ahead
	}
	if s.beats++; s.beats == skewBeats {
		*s = skew{ahead: s.most}
	}
}

// clockAlarm names the readouts whose clocks are off. Such a readout misjudges its events' age, or marks blocks late.
func clockAlarm(o *observation) {
	var names []string
	var worst time.Duration
	for n, p := range o.live(site.Readout) {
		if off := p.skew.ahead.Abs(); off > mostSkew {
			names, worst = append(names, n.Name), max(worst, off)
		}
	}
	o.raiseIf(len(names) > 0, model.Warning, "clocks_differ",
		fmt.Sprintf("Clocks differ from control's by up to %.1f s: %s", worst.Seconds(), someOf(names)),
		"Events are delayed or spilled, and can be lost. Set the clocks. A fill keeps the clocks of its start, so then use `kestrel run stop` and `run start`.",
		model.Parties(model.PartyNode, names...)...)
}
