package marks

import (
	"testing"

	"valmont.example/kestrel/internal/proto/wire"
)

const jump = 200_000

// counter gives a readout's ID at each beam time. A block lasts 100 ns.
type counter func(beamNs int64) uint64

func steady(beamNs int64) uint64 { return 10 * uint64(beamNs) }

// ramp is a beam that grows a hundredfold at 500 ns.
func ramp(beamNs int64) uint64 { return steady(beamNs) + 99*steady(max(beamNs-500, 0)) }

func jumpsAt(atNs int64, by uint64) counter {
	return func(beamNs int64) uint64 {
		if beamNs >= atNs {
			return steady(beamNs) + by
		}
		return steady(beamNs)
	}
}

func standsFrom(atNs int64) counter {
	return func(beamNs int64) uint64 { return steady(min(beamNs, atNs)) }
}

func (c counter) endedAt(beamNs int64) *Ballot {
	b := &Ballot{FillProgress: wire.FillProgress{NextID: c(beamNs), Filled: c(beamNs), BeamNs: beamNs, Ended: true}}
	for at := int64(0); at < beamNs+100; at += 100 {
		b.Boundaries = append(b.Boundaries, c(min(at, beamNs)))
	}
	return b
}

func TestAFillEndsWhereTheSoundCountersDo(t *testing.T) {
	sound, jumped := counter(steady).endedAt, jumpsAt(940, jump).endedAt
	for name, c := range map[string]struct {
		ballots []*Ballot
		end     uint64
	}{
		"a jump, with two readouts":                  {[]*Ballot{sound(1000), jumped(1000)}, 10000},
		"an earlier jump, with two readouts":         {[]*Ballot{sound(1000), jumpsAt(250, jump).endedAt(1000)}, 10000},
		"a jump, and ends inside":                    {[]*Ballot{sound(950), sound(950), jumped(950)}, 9500},
		"a small jump, and ends inside":              {[]*Ballot{sound(950), sound(950), jumpsAt(940, 1500).endedAt(950)}, 9500},
		"a few more events on one readout":           {[]*Ballot{sound(950), sound(950), jumpsAt(940, 4).endedAt(950)}, 9504},
		"a jump, and two readouts that end inside":   {[]*Ballot{sound(950), jumped(950)}, 9500},
		"a jump, and a slightly later end":           {[]*Ballot{sound(950), sound(951), jumped(955)}, 9510},
		"two jumps among five":                       {[]*Ballot{sound(950), sound(950), sound(950), jumped(950), jumped(950)}, 9500},
		"one feeder that goes on":                    {[]*Ballot{sound(910), sound(910), sound(990)}, 9900},
		"one counter of two that stands":             {[]*Ballot{standsFrom(150).endedAt(1000), sound(1000)}, 10000},
		"the same, with ends inside":                 {[]*Ballot{standsFrom(150).endedAt(950), sound(950)}, 9500},
		"one counter of two at half speed in a ramp": {[]*Ballot{counter(func(ns int64) uint64 { return ramp(ns) / 2 }).endedAt(950), counter(ramp).endedAt(950)}, ramp(950)},
		"one counter of two that never moves":        {[]*Ballot{standsFrom(0).endedAt(950), jumped(950)}, 9500 + jump},
	} {
		t.Run(name, func(t *testing.T) {
			// The last readout's end is heard after the others', when it alone is live.
			v, last := Vote{Block: 100}, c.ballots[len(c.ballots)-1]
			last.Ended, last.Live = false, true
			v.Count(c.ballots)
			last.Ended, last.Live = true, false
			for range 2 {
				if !v.End(c.ballots) || !v.Ended || v.NextID != c.end {
					t.Errorf("the fill should end at ID %d: %+v", c.end, v)
				}
			}
			if last.NextID > c.end && !last.Outvoted {
				t.Error("the readout that went further is not outvoted")
			}
		})
	}
}
