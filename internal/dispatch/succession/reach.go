package succession

import (
	"time"

	"valmont.example/kestrel/internal/proto/wire"
)

const (
	// A watcher replaces a dispatcher that has lacked more than itself for this long. A node that is down is missed by
	// both, but not from the same moment. Nodes find a new leader of control at times that differ more.
	readoutMargin, controlMargin = 1500 * time.Millisecond, 5 * time.Second
	// A builder that asks for the dispatcher twice, with a gap within these bounds, cannot reach it.
	leastStrayGap, mostStrayGap = time.Second, 20 * time.Second
)

// reach compares what a watcher cannot reach with what the dispatcher cannot. A dispatcher's lack is a reason to
// replace it only on evidence that another node would do better, so an outage that all share causes no handover.
type reach struct {
	// own has no word on the farm, which a node cannot know before it dispatches.
	own wire.Lacks
	// round is how old a watcher's news of a readout can be.
	round time.Duration
	// readoutsLevel and controlLevel are when the dispatcher last did as well as this node in each respect.
	readoutsLevel, controlLevel time.Time
	// asked has when each builder last asked this node for a dispatcher that lacks part of the farm.
	asked map[string]time.Time
}

// compare takes in what a dispatcher with builders lacks, or the zero value if there is no such dispatcher.
func (r *reach) compare(now time.Time, rival wire.Lacks) {
	if rival.Readouts <= r.own.Readouts {
		r.readoutsLevel = now
	}
	if !rival.Control || r.own.Control {
		r.controlLevel = now
	}
	if !rival.Farm {
		clear(r.asked)
	}
}

// wider reports whether this node has long reached something that the dispatcher does not.
func (r *reach) wider(now time.Time) bool {
	return now.Sub(r.readoutsLevel) > readoutMargin+r.round || now.Sub(r.controlLevel) > controlMargin
}

// narrower reports whether this node would lack more than the dispatcher does.
func (r *reach) narrower(rival wire.Lacks) bool {
	rival.Farm = false
	return r.own.Compare(rival) > 0
}

// strayed records that a builder has asked for the dispatcher, and reports whether it was sent there in vain before.
func (r *reach) strayed(now time.Time, builder string) bool {
	gap := now.Sub(r.asked[builder])
	if gap >= leastStrayGap {
		r.asked[builder] = now
	}
	return gap >= leastStrayGap && gap <= mostStrayGap
}

// SetLacks records what the node cannot reach, whether it dispatches or watches. A watcher takes round to call every
// readout.
func (t *Turn) SetLacks(readouts int, control bool, round time.Duration) {
	t.reach.own, t.reach.round = wire.Lacks{Readouts: readouts, Control: control}, round
}

// ControlUnproven records that control has never answered this process. A process that has just started has not missed
// control for long, but that is no evidence that it would do better than the dispatcher.
func (t *Turn) ControlUnproven(now time.Time) { t.reach.controlLevel = now }

// Asked records that a builder has come to this node for work. A watcher takes over at once from a dispatcher that lacks
// part of the farm, if the builder cannot reach that dispatcher. It then begins with this builder, which no summons may
// reach.
func (t *Turn) Asked(now time.Time, builder string) {
	if !t.dispatching && t.rivalWorks(now) && t.rival.Lacks.Farm && t.mayChallenge(now) && t.reach.strayed(now, builder) {
		t.challenge(now)
	}
}
