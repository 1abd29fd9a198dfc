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

func TestStartedCostIsPaid(t *testing.T) {
	t.Setenv(variable, "")
	if err := Start(0, time.Second); err != nil {
		t.Fatal(err)
	}
	var used time.Duration
	clock := func() time.Duration { used += time.Millisecond; return used }
	if Pay(1, 100, true, clock); used != 0 {
		t.Errorf("a stage with no cost took %v", used)
	}
	if Pay(2, 100, true, clock); used != time.Second {
		t.Errorf("the median event took %v", used)
	}
}
