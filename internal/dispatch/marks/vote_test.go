package marks

import (
	"slices"
	"testing"

	"valmont.example/kestrel/internal/proto/wire"
)

func TestAReadoutThatIsOutvotedAtTheLastBoundaryDoesNotSetTheEnd(t *testing.T) {
	endedAt := func(id uint64) *Ballot {
		return &Ballot{FillProgress: wire.FillProgress{NextID: id, Filled: id, BeamNs: 20, Ended: true, Boundaries: []uint64{0, 100, id}}}
	}
	for counted := range 4 {
		v, ballots := Vote{Block: 10}, []*Ballot{endedAt(200), endedAt(200), endedAt(5000)}
		v.Count(ballots[:counted])
		for range 2 {
			if !v.End(ballots) || !v.Ended || !slices.Equal(v.Boundaries, []uint64{0, 100, 200}) {
				t.Errorf("with %d ballots counted before the end: %+v", counted, v)
			}
		}
	}
}
