package cost

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestCostFollowsWorkAndTheTypicalMedian(t *testing.T) {
	s, random := stage{cost: time.Millisecond}, rand.New(rand.NewPCG(1, 2))
	s.due(50_000, true) // a busy event may come first
	for range 3000 {
		s.due(500+random.Uint64N(1000), true)
		s.due(10, false) // spared most of its work by early prescales
	}
	for work, want := range map[uint64]time.Duration{100: s.cost / 10, 1000: s.cost, 50_000: 50 * s.cost, 1e12: maxFactor * s.cost} {
		if got := s.due(work, false); got < want*95/100 || got > want*105/100 {
			t.Errorf("%d steps cost %v, want %v", work, got, want)
		}
	}
}

func TestStartedCostIsDue(t *testing.T) {
	Start(0, time.Second)
	if first, second := Due(1, 100, true), Due(2, 100, true); first != 0 || second != time.Second {
		t.Errorf("the median event takes %v and %v", first, second)
	}
}
