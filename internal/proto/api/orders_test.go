package api

import (
	"testing"
	"time"
)

func TestBeamTimeRunsOnTheMonotonicClock(t *testing.T) {
	run := Run{Start: time.Now().Add(-time.Hour).UTC()}
	start := run.StartOn(time.Now())
	if hasReading := start != start.Round(0); !hasReading || !start.Round(0).Equal(run.Start) {
		t.Errorf("%v became %v", run.Start, start)
	}
}
