package judge

import (
	"testing"
	"time"
)

func TestTrialsAreStrainedOnlyWhileFailuresOutrunTheSetUps(t *testing.T) {
	var s strain
	now := time.Now()
	for _, pause := range []time.Duration{2 * time.Second, time.Second / 2, 2 * time.Second} {
		for range 20 {
			s.begin(now)
			s.spend(time.Second)
			s.end(now.Add(time.Second))
			now = now.Add(time.Second + pause)
		}
		if s.high != (pause < time.Second) {
			t.Errorf("with pauses of %v, the strain is %+v", pause, s)
		}
	}
}
