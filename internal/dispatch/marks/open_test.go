package marks

import (
	"testing"

	"valmont.example/kestrel/internal/harness/openbug"
)

func TestAJumpThatLooksLikeAnotherCountersLagInventsNoID(t *testing.T) {
	for name, ballots := range map[string][]*Ballot{
		"a small one":              {counter(steady).endedAt(950), jumpsAt(940, 1500).endedAt(950)},
		"in the first block":       {counter(steady).endedAt(50), jumpsAt(40, jump).endedAt(50)},
		"after the others are off": {counter(steady).endedAt(910), counter(steady).endedAt(910), jumpsAt(940, jump).endedAt(950)},
	} {
		t.Run(name, func(t *testing.T) {
			v := Vote{Block: 100}
			if v.Count(ballots); !v.End(ballots) || !v.Ended {
				t.Fatalf("the vote is %+v", v)
			}
			openbug.Expect(t, v.NextID > steady(v.BeamNs), "the fill ends where the counter that jumped does")
		})
	}
}
