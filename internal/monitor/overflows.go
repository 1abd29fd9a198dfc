package monitor

import (
	"fmt"
	"math"
	"slices"
	"time"

	"valmont.example/kestrel/internal/monitor/view"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

// overflows estimates a loss that no node can report while it happens. When a readout is dead or frozen, its boards go
// on writing until its ring is full, and their later fragments are lost. The estimate is kept out of the account, which
// gets the true count when the readout returns.
type overflows struct {
	looked time.Time
	// missed is, by readout, the events that have come since it was last heard.
	missed map[string]float64
}

// overflow is one readout whose ring must be full by now.
type overflow struct {
	model.NodeStatus
	lost, perS float64 // events
}

// follow returns the readouts that are overflowing, and enters their loss in the status.
func (v *overflows) follow(o *observation, s *site.Site) (full []overflow) {
	before, elapsed := v.missed, o.Time.Sub(v.looked)
	v.missed, v.looked = map[string]float64{}, o.Time
	if !o.running() {
		return nil
	}
	awaited, _ := o.dispatcherSays("readout_awaited")
	_, dispatched := o.dispatcher()
	for i, n := range o.Nodes {
		node, p := o.ledger.Members[i].Node, o.pulses[i]
		if n.Role != site.Readout || n.Standing != model.Present || !o.late(n) || o.allMasked(n) {
			continue
		}
		if o.Run.Stop {
			o.WaitsFor = append(o.WaitsFor, n.Name)
		}
		perS, eventBytes, room := o.Rates.Input, s.RecordBytes(node), 1.0
		if taken := p.lastRate("events_in"); taken > 0 {
			eventBytes, room = p.lastRate("bytes_in")/taken, 1-p.gauge("memory_fill")
		}
		if !o.Rates.Known { // no other readout tells of the beam
			perS = p.lastRate("events_in")
		}
		missed, known := before[n.Name]
		if !known {
			missed = perS * max(min(n.SilentS, o.Time.Sub(o.Run.Began()).Seconds()), 0)
		} else if !o.Run.Stop { // what comes after a stop is no part of the run
			missed += perS * elapsed.Seconds()
		}
		v.missed[n.Name] = missed
		// A readout that the dispatcher does not wait for is cut off from control alone, or its loss is already being counted.
		holds := room * float64(s.MemoryBytes(node)) / max(eventBytes, 1)
		if missed > holds && !o.Run.Stop && (!dispatched || slices.Contains(awaited, n.Name)) {
			full, o.OverflowEvents = append(full, overflow{n, missed - holds, perS}), max(o.OverflowEvents, uint64(math.Round(missed-holds)))
		}
	}
	return full
}

func overflowAlarm(o *observation) {
	var names []string
	var boards []int
	var worst overflow
	for _, v := range o.overflows {
		names = append(names, v.Name)
		for board := range v.Boards {
			boards = append(boards, v.FirstBoard+board)
		}
		if v.lost > worst.lost {
			worst = v
		}
	}
	if len(names) > 0 {
		o.raise(model.Alarm{
			Name: "readout_overflowing", Severity: model.Critical, Losing: true, Size: worst.lost, EventsPerS: worst.perS, Parties: nodeParties(names),
			Message: fmt.Sprintf("The ring of %s must be full after %s of silence, so about %s events lack %s, unless it is only cut off",
				someOf(names), view.Span(worst.SilentS), view.Count(o.OverflowEvents), view.Boards(boards)),
			Action: "Restart it, or start a spare; the true count follows when it returns, less what a feeder sends again. To save events without its boards, use `kestrel board mask`.",
		})
	}
}
