package sim

import (
	"testing"
	"time"
)

func TestAStepMovesOnlyTheWallTime(t *testing.T) {
	m := &machine{world: &world{family: steppedClocks, seen: map[string]int{}}}
	before := m.wallClock()
	m.now += time.Second
	m.stepClock(-time.Hour)
	after := m.wallClock()
	if passed := after.Sub(before); passed != time.Second {
		t.Errorf("%v have passed by the monotonic clock", passed)
	}
	if want := epoch.Add(time.Second - time.Hour); !after.Equal(want) || after.Location() != time.UTC {
		t.Errorf("the wall time is %v, not %v", after, want)
	}
}
