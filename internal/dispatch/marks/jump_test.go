package marks

import (
	"testing"

	"valmont.example/kestrel/internal/format/ids"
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

// withHole says that the readout has no fragment of some IDs.
func (b *Ballot) withHole(first, count uint64) *Ballot {
	b.Holes.Add(ids.Range{First: first, End: first + count})
	return b
}

func TestFragmentsTellAJumpAtTheEndFromAnotherCountersLag(t *testing.T) {
	sound := counter(steady).endedAt
	jumped := func(atNs int64, by uint64, endNs int64) *Ballot {
		return jumpsAt(atNs, by).endedAt(endNs).withHole(steady(atNs), by)
	}
	for name, c := range map[string]struct {
		ballots []*Ballot
		end     uint64
	}{
		"a small jump":                             {[]*Ballot{sound(950), jumped(940, 1500, 950)}, 9500},
		"a tiny jump":                              {[]*Ballot{sound(950), sound(950), jumped(940, 4, 950)}, 9500},
		"a small jump and a later end":             {[]*Ballot{sound(950), jumped(940, 500, 952)}, 9500},
		"a small jump before a stop":               {[]*Ballot{sound(1000), jumped(940, 4, 1000)}, 10000},
		"a small jump in an earlier block":         {[]*Ballot{sound(950), jumped(240, 4, 950)}, 9500},
		"a small jump at a boundary":               {[]*Ballot{sound(950), jumped(300, 4, 950)}, 9500},
		"a small jump at a stop":                   {[]*Ballot{sound(1000), jumped(1000, 4, 1000)}, 10000},
		"a jump in the first block":                {[]*Ballot{sound(50), jumped(40, jump, 50)}, 500},
		"a jump after the others have ended":       {[]*Ballot{sound(910), sound(910), jumped(940, jump, 950)}, 9400},
		"guesses at a stop":                        {[]*Ballot{sound(600), away(450, 750), away(450, 850)}, 6000},
		"lost events and a later end":              {[]*Ballot{sound(950), sound(980).withHole(9100, 300)}, 9800},
		"lost events after the others' end":        {[]*Ballot{sound(910), sound(910), sound(990).withHole(9100, 790)}, 9900},
		"lost events beside a counter that stands": {[]*Ballot{standsFrom(920).endedAt(950), sound(950).withHole(9010, 100)}, 9500},
	} {
		t.Run(name, func(t *testing.T) {
			v := Vote{Block: 100}
			v.Count(c.ballots)
			for range 2 {
				if !v.End(c.ballots) || !v.Ended || v.NextID != c.end {
					t.Fatalf("the fill should end at ID %d: %+v", c.end, v)
				}
			}
		})
	}
}
