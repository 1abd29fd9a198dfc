package marks

import (
	"slices"
	"testing"
)

// away is a readout whose driver did not run between two times, and then guessed the boundaries as the libraries do.
func away(fromNs, untilNs int64) *Ballot {
	guessing := counter(func(beamNs int64) uint64 {
		if beamNs > fromNs && beamNs < untilNs {
			return steady(untilNs) - uint64((untilNs-beamNs+99)/100)
		}
		return steady(beamNs)
	})
	b := guessing.endedAt(600)
	if untilNs > b.BeamNs {
		b.Filled = steady(fromNs)
	}
	return b.withHole(steady(fromNs), steady(untilNs-fromNs))
}

func TestFragmentsDecideWhereBlocksBegin(t *testing.T) {
	sound := func() *Ballot { return counter(steady).endedAt(600) }
	truth := sound().Boundaries
	for name, c := range map[string]struct {
		ballots  []*Ballot
		want     []uint64
		outvoted []int
	}{
		"one counter of two stands still":  {[]*Ballot{standsFrom(150).endedAt(600), sound()}, truth, []int{0}},
		"one counter of two never moves":   {[]*Ballot{sound(), standsFrom(0).endedAt(600)}, truth, []int{1}},
		"the sound one loses events too":   {[]*Ballot{standsFrom(150).endedAt(600), sound().withHole(1200, 100)}, truth, []int{0}},
		"one counter of two jumps a bit":   {[]*Ballot{jumpsAt(150, 7).endedAt(600).withHole(1500, 7), sound()}, truth, []int{0}},
		"one driver of two is away":        {[]*Ballot{away(150, 450), sound()}, truth, nil},
		"two drivers of three are away":    {[]*Ballot{away(150, 450), away(150, 450), sound()}, truth, nil},
		"all drivers are away":             {[]*Ballot{away(150, 450), away(150, 450)}, []uint64{0, 1000, 4497, 4498, 4499, 5000, 6000}, nil},
		"one of them is back sooner":       {[]*Ballot{away(150, 450), away(150, 450), away(150, 350)}, []uint64{0, 1000, 3498, 3499, 4000, 5000, 6000}, nil},
		"the beam has a gap":               {[]*Ballot{standsFrom(150).endedAt(600), standsFrom(150).endedAt(600)}, []uint64{0, 1000, 1500, 1500, 1500, 1500, 1500}, nil},
		"one is away and one stands still": {[]*Ballot{standsFrom(180).endedAt(600), away(150, 450), sound()}, truth, []int{0}},
	} {
		t.Run(name, func(t *testing.T) {
			v := Vote{Block: 100}
			v.Count(c.ballots)
			var outvoted []int
			for i, b := range c.ballots {
				if b.Outvoted {
					outvoted = append(outvoted, i)
				}
			}
			if !slices.Equal(v.Boundaries, c.want) || !slices.Equal(outvoted, c.outvoted) {
				t.Errorf("blocks begin at %v, with the readouts %v outvoted; want %v and %v", v.Boundaries, outvoted, c.want, c.outvoted)
			}
		})
	}
}
