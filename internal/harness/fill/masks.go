package fill

import (
	"slices"
	"time"

	"valmont.example/kestrel/internal/format/parcel"
	"valmont.example/kestrel/internal/harness/fill/fault"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/site/profile"
	"valmont.example/kestrel/internal/site/scenario"
)

// maskTolerance is the share of the policy's times that a board must really have been sick or sound. The dispatcher measures
// those times by whole slices, and so can overstate them a little.
const maskTolerance = 0.75

// MaskChange is one command of the site's auto_mask.
type MaskChange struct {
	TimeS    float64    `json:"time_s"`  // the beam time of the command
	FromID   uint64     `json:"from_id"` // at which it began
	Masked   parcel.Set `json:"masked"`
	Unmasked parcel.Set `json:"unmasked"`
}

// autoMasks lists the changes that the policy made to a run's mask.
func autoMasks(run model.RunInfo) []MaskChange {
	changes := []MaskChange{}
	var before parcel.Set
	for _, c := range run.Masks {
		if c.Auto {
			changes = append(changes, MaskChange{round(time.Duration(c.GivenNs).Seconds()), c.Begins(), c.Boards.Minus(before), before.Minus(c.Boards)})
		}
		before = c.Boards
	}
	return changes
}

// checkMasks makes sure that a step of the scenario explains each of the policy's commands, and that the policy kept its bounds.
func (e evidence) checkMasks(f *findings, r *Report) {
	if most := e.site.Scenario.Expect.Masked; most != nil {
		f.unless(r.Masked <= *most, "masked: %d events were judged without some boards, and at most %d may be", r.Masked, *most)
	}
	policy := e.site.AutoMask
	if policy == nil {
		f.unless(len(r.AutoMasks) == 0, "auto_mask: the site has no such policy, and yet its mask was changed %d times", len(r.AutoMasks))
		return
	}
	var own parcel.Set
	changed := map[int]time.Duration{} // when each board was last masked or put back
	for _, c := range r.AutoMasks {
		at := time.Duration(c.TimeS * float64(time.Second))
		for board := range c.Masked.All() {
			sick := e.sickBetween(board, changed[board], at)
			f.unless(sick.Seconds() >= maskTolerance*policy.After.Seconds() || e.readoutFailedBy(r, board, c.TimeS),
				"auto_mask: board %d was masked at %.1f s, when it had been sick for only %v", board, c.TimeS, sick)
			f.unless(!slices.Contains(policy.Never, board), "auto_mask: board %d was masked at %.1f s, although `never` lists it", board, c.TimeS)
			changed[board] = at
		}
		for board := range c.Unmasked.All() {
			sound := at - changed[board] - e.sickBetween(board, changed[board], at)
			f.unless(sound.Seconds() >= maskTolerance*policy.UnmaskAfter.Seconds(),
				"auto_mask: board %d was put back at %.1f s, when it had been sound for only %v", board, c.TimeS, sound)
			changed[board] = at
		}
		own = own.Union(c.Masked).Minus(c.Unmasked)
		f.unless(own.Len() <= policy.AtMost, "auto_mask: %d boards were masked at %.1f s, and at most %d may be", own.Len(), c.TimeS, policy.AtMost)
	}
}

// sickBetween returns for how long, between two beam times, the scenario's steps made a board sick.
func (e evidence) sickBetween(board int, from, until time.Duration) (sick time.Duration) {
	const step = 10 * time.Millisecond
	faults := slices.DeleteFunc(e.site.Scenario.BoardFaults(), func(f profile.BoardFault) bool { return f.Board != board || !scenario.Action(f.Do).SpoilsBoard() })
	for at := from; at < until && len(faults) > 0; at += step {
		if slices.ContainsFunc(faults, func(f profile.BoardFault) bool { return f.InForce(at) }) {
			sick += step
		}
	}
	return sick
}

// readoutFailedBy reports whether a board's readout had been hit by a step at a given time, or died by itself in the fill.
func (e evidence) readoutFailedBy(r *Report, board int, timeS float64) bool {
	return slices.ContainsFunc(e.site.Of(site.Readout), func(readout site.Node) bool {
		hit := func(f fault.Applied) bool { return f.TimeS <= timeS && slices.Contains(f.Nodes, readout.Name()) }
		return model.BoardsOf(readout).Has(board) &&
			(slices.ContainsFunc(r.Faults, hit) || len(r.Deaths[readout.Name()]) > 0 || slices.Contains(r.HostsLost, readout.Host))
	})
}
