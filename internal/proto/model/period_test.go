package model

import (
	"testing"
	"time"
)

func TestBeamTimeRunsOnTheMonotonicClock(t *testing.T) {
	fill := Fill{Period: Period{Start: time.Now().Add(-time.Hour).UTC()}}
	start := fill.StartOn(time.Now())
	if hasReading := start != start.Round(0); !hasReading || !start.Round(0).Equal(fill.Start) {
		t.Errorf("%v became %v", fill.Start, start)
	}
}
