package monitor

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
)

const (
	// crowdedAbove is the share of a machine's processor time above which its processes wait for a processor.
	crowdedAbove = 0.9
	// mostOfTheTime is the share of its time for which a stage must wait for its workers, if they are what holds it up.
	mostOfTheTime = 0.5
)

// farmStrain is the evidence that events wait for the farm's processors. Without it no alarm names the farm as a whole,
// since a builder that waits for its sources, or a lease that waits for the stores, is just as slow.
type farmStrain struct {
	// These say when most farm nodes last had busy processors in each stage, and were last kept from running.
	stageOne, stageTwo, heldUp time.Time
	// starvedReadout is when a readout was last kept from running.
	starvedReadout time.Time
	// proven means that stage one has had busy processors during the present shortage. Prescales may have relieved them since.
	proven bool
}

// follow takes the farm's heartbeats, and marks the farm's load if it is high and they do not bear that out.
func (s *farmStrain) follow(o *observation) {
	// On a machine that a readout shares, crowded processors may be slowing the readout and not the farm.
	if starved, _ := o.flagged(model.HeldUp, site.Readout); len(starved) > 0 {
		s.starvedReadout = o.Time
	}
	heldUp := func(p pulse) bool { return p.gauge(model.HeldUp) > 0 }
	if o.mostOfFarm(heldUp) {
		s.heldUp = o.Time
	}
	if o.mostOfFarm(func(p pulse) bool {
		return heldUp(p) || waitsMostly(p, model.StageOneWaitedUs) || p.gauge(model.ProcessorsBusy) > crowdedAbove && !o.lately(s.starvedReadout)
	}) {
		s.stageOne = o.Time
	}
	if o.mostOfFarm(func(p pulse) bool { return waitsMostly(p, model.StageTwoWaitedUs) }) {
		s.stageTwo = o.Time
	}
	at := slices.IndexFunc(o.Loads, func(l model.Load) bool { return l.Resource == model.FarmResource && l.Load > shortAbove-hover })
	if s.proven = at >= 0 && (s.proven || o.lately(s.stageOne)); at >= 0 {
		o.Loads[at].Unexplained = !s.proven
	}
}

func waitsMostly(p pulse, counter string) bool {
	return p.rate(counter) > mostOfTheTime*float64(time.Second/time.Microsecond)
}

// mostOfFarm reports whether something holds for at least half of the farm nodes that are in use and heard.
func (o *observation) mostOfFarm(holds func(pulse) bool) bool {
	var all, those int
	for n, p := range o.live(site.Farm) {
		if n.Standing != model.Present || n.Drain.InForce() {
			continue
		} else if all++; holds(p) {
			those++
		}
	}
	return those > 0 && 2*those >= all
}

// lately reports whether a time is within the window over which the loads are taken.
func (o *observation) lately(at time.Time) bool { return o.Time.Sub(at) <= LoadWindow }

// busyFarm names the farm if stage two lacks processor time, because it or stage one uses all that there is.
func (o *observation) busyFarm() []model.Party {
	if s := o.causes.farm; o.lately(s.stageOne) || o.lately(s.stageTwo) {
		return model.Parties(model.PartyRole, site.Farm)
	}
	return nil
}
