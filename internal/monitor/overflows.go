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

// countedWithin is how long the nodes' counts may lag behind the building of a backlog.
const countedWithin = 3 * time.Second

// overflows estimates a loss that no node can report while it happens. When a readout is dead or frozen, its boards go
// on writing until its ring is full, and their later fragments are lost. Those events are counted only once they are
// built, as incomplete, masked or dead. Until then the estimate is a floor under the fill's total, so the total does
// not fall while the count catches up. It is stored for the next leader.
type overflows struct {
	Looked  time.Time          `json:"looked"`
	Outages map[string]*outage `json:"outages,omitempty"` // by readout
	// Floor is the least that the fill is estimated to have lost, from all causes. It is 0 if the count is complete.
	Floor float64 `json:"floor,omitempty"`
	// Lagged is when events were last known to wait for a readout, or in the backlog that it left.
	Lagged time.Time `json:"lagged,omitzero"`
}

// outage is one readout's silence. Its numbers count events.
type outage struct {
	Since      time.Time `json:"since"`
	LostBefore float64   `json:"lost_before"` // by the fill, when the silence began
	Missed     float64   `json:"missed"`      // that have come since
	Holds      float64   `json:"holds"`       // that its ring had room for
	// Overflowed means that its ring has filled while events waited for it, and that not all of them are counted yet.
	Overflowed bool `json:"overflowed,omitempty"`
}

// overflow is one readout whose ring must be full by now.
type overflow struct {
	model.NodeStatus
	lost, perS float64 // events
}

// follow takes the fill's counted losses and the beam's rate. It returns the readouts that are overflowing while events
// wait for them, and the estimate of the events that are lost and not yet counted.
func (v *overflows) follow(o *observation, s *site.Site, counted uint64, perS float64) (full []overflow, uncounted uint64) {
	if !o.running() {
		*v = overflows{}
		return nil, 0
	}
	v.followOutages(o, s, max(float64(counted), v.Floor), perS)
	awaited, _ := o.dispatcherSays("readout_awaited")
	_, dispatched := o.dispatcher()
	holdsUpStop := false // a readout that has overflowed does, so its loss cannot be counted yet
	for _, n := range o.Nodes {
		out := v.Outages[n.Name]
		if out == nil || o.waking && !o.late(n) { // it may have returned while control was away
			continue
		}
		needed := o.late(n) && n.Standing == model.Present && !o.allMasked(n)
		if o.Run.Stop && needed {
			o.WaitsFor, holdsUpStop = append(o.WaitsFor, n.Name), holdsUpStop || out.Overflowed
		}
		// A readout that the dispatcher does not wait for is cut off from control alone, or its loss is already being counted.
		if out.Missed > out.Holds && !o.Run.Stop && needed && (!dispatched || slices.Contains(awaited, n.Name)) {
			n.SilentS = o.Time.Sub(out.Since).Seconds()
			full, out.Overflowed = append(full, overflow{n, out.Missed - out.Holds, perS}), true
		}
		if out.Overflowed {
			v.Floor = max(v.Floor, out.LostBefore+out.Missed-out.Holds)
		}
	}
	if len(full) > 0 || holdsUpStop || !o.Rates.Known || o.Metrics.Gauges["spill_fill"] > 0 || o.Residence.Oldest > o.Residence.Limit {
		v.Lagged = o.Time
	} else if o.Time.Sub(v.Lagged) >= countedWithin {
		v.Floor = 0
		for _, out := range v.Outages {
			out.Overflowed = false
		}
	}
	return full, uint64(math.Round(max(v.Floor-float64(counted), 0)))
}

// followOutages begins an outage for each readout that has fallen silent, adds the new events to the others, and drops
// those of the readouts that have returned.
func (v *overflows) followOutages(o *observation, s *site.Site, lost, perS float64) {
	before, elapsed := v.Outages, max(o.Time.Sub(v.Looked), 0)
	v.Outages, v.Looked = map[string]*outage{}, o.Time
	for i, n := range o.Nodes {
		node, p, out := o.ledger.Members[i].Node, o.pulses[i], before[n.Name]
		switch {
		case n.Role != site.Readout || n.Alive && !o.late(n):
		case out != nil && (out.Overflowed || n.Standing == model.Present && !o.allMasked(n)):
			if v.Outages[n.Name] = out; !o.Run.Stop { // what comes after a stop is no part of the run
				out.Missed += perS * elapsed.Seconds()
			}
		case o.late(n) && n.Standing == model.Present && !o.allMasked(n):
			eventBytes, room := s.RecordBytes(node), 1.0
			if taken := p.lastRate("events_in"); taken > 0 {
				eventBytes, room = p.lastRate("bytes_in")/taken, 1-p.gauge("memory_fill")
			}
			v.Outages[n.Name] = &outage{
				Since:      o.Time.Add(-time.Duration(n.SilentS * float64(time.Second))),
				LostBefore: lost, Missed: perS * max(min(n.SilentS, o.Time.Sub(o.Run.Began()).Seconds()), 0),
				Holds: room * float64(s.MemoryBytes(node)) / max(eventBytes, 1),
			}
		}
	}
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
				someOf(names), view.Span(worst.SilentS), view.Count(uint64(math.Round(worst.lost))), view.Boards(boards)),
			Action: "Restart it, or start a spare; the true count follows when it returns, less what a feeder sends again. To save events without its boards, use `kestrel board mask`.",
		})
	}
}
