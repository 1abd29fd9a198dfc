package ledger

import (
	"testing"
	"time"
)

var charmPrescales = []float64{1, 2, 3, 4, 6, 8, 12, 16, 32, 64, 250, 1000}

// overload runs a ledger's governor against a buffer that gains 2.5% a second, a
// fifth of it protected, and loses drain(t). A level acts two blocks after it is set.
func overload(t *testing.T, seconds int, drain func(second int) float64) (r *rig, peak, shed float64) {
	r = newRig(t, 2)
	levels := make([]int, 2*time.Second/TickPeriod)
	fill, offered := 0.0, 0.0
	for tick := range seconds * int(time.Second/TickPeriod) {
		low := 0.020 / charmPrescales[levels[tick]]
		offered, shed = offered+0.020, shed+0.020-low
		fill = max(fill+(0.005+low-drain(tick/10))*TickPeriod.Seconds(), 0)
		peak = max(peak, fill)
		for _, d := range r.disks {
			d.next.Room.BufferBytes, d.next.Room.UsedBytes = 1e9, int64(fill*1e9)
		}
		r.pass(TickPeriod)
		levels = append(levels, r.Orders().Level)
	}
	for _, change := range r.History(0) {
		if move := change.Level; move != nil && move.To > move.From && (move.Fill <= ShedAbove || move.FillPerS <= 0) {
			t.Errorf("the level rose without cause: %+v", *move)
		}
	}
	return r, peak, shed / offered
}

func TestTheLevelRisesInTimeAndFallsToZero(t *testing.T) {
	r, peak, shed := overload(t, 90, func(second int) float64 {
		if second < 60 {
			return 0
		}
		return 0.05
	})
	t.Logf("peak fill %.3f, shed %.3f, %d changes", peak, shed, r.HistoryLen())
	if peak > 0.86 || r.Orders().Level != 0 {
		t.Fatalf("the buffer reached %.2f, and the level ended at %d", peak, r.Orders().Level)
	}
}

func TestTheLevelRisesNoFurtherThanNeeded(t *testing.T) {
	r, peak, shed := overload(t, 600, func(int) float64 { return 0.016 })
	t.Logf("peak fill %.3f, shed %.3f, %d changes", peak, shed, r.HistoryLen())
	// Stage two keeps up once 45% of the low-priority stream is dropped.
	if peak > 0.70 || shed > 0.45 {
		t.Fatalf("the buffer reached %.2f, and %.2f of the stream was dropped", peak, shed)
	}
}

func TestAFullButSteadyBufferShedsNothing(t *testing.T) {
	var g Governor
	now := time.Unix(0, 0)
	for range 100 {
		now = now.Add(TickPeriod)
		g.Observe(now, 0.9)
		if level := g.Level(0, 11, 3*time.Second); level != 0 {
			t.Fatalf("the level rose to %d", level)
		}
	}
}
