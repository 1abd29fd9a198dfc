package marks

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
	"valmont.example/kestrel/internal/proto/wire"
)

func TestACounterThatJumpsInTheLastBlockInventsNoID(t *testing.T) {
	const jump = 200_000
	// The beam has ten events in each nanosecond, and a block lasts ten.
	endedAt := func(beamNs int64, skew uint64) *Ballot {
		id := 10*uint64(beamNs) + skew
		b := &Ballot{FillProgress: wire.FillProgress{NextID: id, Filled: id, BeamNs: beamNs, Ended: true, Boundaries: []uint64{0, 100}}}
		if beamNs == 20 {
			b.Boundaries = append(b.Boundaries, id)
		}
		return b
	}
	for name, ballots := range map[string][]*Ballot{
		"with two readouts":         {endedAt(20, 0), endedAt(20, jump)},
		"if the feeders end inside": {endedAt(15, 0), endedAt(15, 0), endedAt(15, jump)},
	} {
		t.Run(name, func(t *testing.T) {
			v, end := Vote{Block: 10}, ballots[0].NextID
			if v.Count(ballots); !v.End(ballots) || !v.Ended || v.NextID != end && v.NextID != end+jump {
				t.Fatalf("the vote is %+v", v)
			}
			openbug.Expect(t, v.NextID != end, "the fill ends where the counter that jumped does")
		})
	}
}
