package builder

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

func TestAttemptsShareTheBuildersBusyTime(t *testing.T) {
	var busy time.Duration
	s := NewSession(0, timing.For(8, 2*time.Second), Link{
		Last: new(LastSlice),
		Able: func() bool { return true }, BufferFill: func() float64 { return 0 }, Send: func(r wire.Report) { busy += r.Busy },
	})
	first, second := &Attempt{}, &Attempt{}
	s.Open(100*ms, first)
	s.Open(110*ms, second)
	s.Enter(130*ms, first, wire.Writing)
	s.Enter(135*ms, second, wire.Writing)
	s.Enter(200*ms, first, Ended)
	s.Enter(300*ms, second, Ended)
	if first.Result.Busy != 20*ms || second.Result.Busy != 15*ms || busy != 35*ms {
		t.Errorf("they were busy for %v and %v of %v; want 20ms and 15ms of 35ms", first.Result.Busy, second.Result.Busy, busy)
	}
}

func TestOnlyTheIdleBuildersOfALargeFarmSpreadOutTheirAsking(t *testing.T) {
	small, busy, idle := askingSpread(12, time.Minute), askingSpread(2000, 50*time.Millisecond), askingSpread(2000, time.Minute)
	if small != 0 || busy > 50*time.Millisecond || idle < time.Second {
		t.Errorf("the spread is %v on a small farm, and on a large one %v for a busy builder and %v for an idle one", small, busy, idle)
	}
}

func TestABuilderThatOpensManyLinksTellsOfThemOnceASecondAndOfTheLastAtOnce(t *testing.T) {
	var told []int
	unreached := make([]int, 480)
	s := NewSession(0, timing.For(480, 2*time.Second), Link{
		Able: func() bool { return false }, Obstacles: func() wire.Obstacles { return wire.Obstacles{Unreached: unreached} },
		Hinder: func(o wire.Obstacles) { told = append(told, len(o.Unreached)) },
	})
	for now := time.Duration(0); len(unreached) > 0; now += 50 * ms {
		unreached = unreached[10:]
		s.Heard(now)
		s.Tick(now)
	}
	if want := []int{470, 270, 70, 0}; !slices.Equal(told, want) {
		t.Errorf("it told of %v unreached readouts, want %v", told, want)
	}
}
