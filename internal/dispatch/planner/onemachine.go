package planner

// Where hundreds of readouts and the farm keep one machine busy, every wait is a wait for a core. Limits that are measured
// for the stores or for a readout then follow the results down, and leave cores idle while the beam waits. So a fixed amount of
// work is kept on the processors, and a backlog is given out as fast as that gets done (journal/riding-through-faults.md).

import "valmont.example/kestrel/internal/proto/timing"

// mostWindows bounds all the work in flight, with the slices that wait for their stores.
const mostWindows = 3

// fillsOneMachine reports whether the site is such a one.
func (pl *Planner) fillsOneMachine() bool {
	return pl.keepsOneMachineBusy() && pl.config.Readouts*timing.MessageBytes > timing.ModestSliceBytes
}

// onlyLacksProcessors reports whether it is, and no readout is known to be slow for another reason.
func (pl *Planner) onlyLacksProcessors() bool {
	return pl.fillsOneMachine() && !pl.capacity.machines.onLinks() && pl.ladder.last.Empty()
}

// building is the events in flight that are being fetched or judged, as far as is known.
func (pl *Planner) building() float64 { return pl.inFlight.events - pl.writingEvents }

// buildingWindow is the most that it should be. More would only make every slice slower.
func (pl *Planner) buildingWindow() float64 {
	return max(pl.capacity.eventsPerS(), pl.catchUpRate()) * (pl.timing.Park/2 + pl.delay()).Seconds()
}

// pays reports whether a step can relieve the site. Scattered events cost a readout's processor several times what whole
// ranges do, so on such a site two steps gain only if they leave out most of the bytes.
func (pl *Planner) pays(s step) bool {
	const mostFetched = 0.4
	levels := pl.ladder.levels
	return !s.early || s.level == len(levels)-1 || !pl.onlyLacksProcessors() || levels[s.level].Fetched <= mostFetched
}
