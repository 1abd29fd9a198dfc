package builder

import (
	"slices"
	"testing"
	"time"

	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/proto/wire"
)

func TestAnIdleBuilderTellsOfAHighFillUntilItHasFallen(t *testing.T) {
	fill, told := 0.8, []float64(nil)
	s := NewSession(0, timing.For(8, 2*time.Second), Link{
		Last: new(LastSlice), Able: func() bool { return true }, Obstacles: func() wire.Obstacles { return wire.Obstacles{} }, Hinder: func(wire.Obstacles) {},
		BufferFill: func() float64 { return fill }, BufferBytes: func() int64 { return 1 << 30 },
		Send: func(r wire.Report) {
			if r.BufferBytes > 0 {
				told = append(told, r.BufferFill)
			}
		},
	})
	s.Describe(0, nil)
	s.Describe(0, nil) // for the next fill
	for _, fill = range []float64{0.8, 0.801, 0.6, 0.6, 0.1, 0.05} {
		s.Tick(TickEvery)
	}
	if want := []float64{0.8, 0.8, 0.6, 0.1}; !slices.Equal(told, want) {
		t.Errorf("it told of the fills %v, want %v", told, want)
	}
}
