package rawio

import (
	"testing"
	"time"
)

func TestAClockSleepsAtLeastAsLongAsItIsAsked(t *testing.T) {
	clock, err := NewClock()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = clock.Close() }()
	// To the kernel a time of zero means never.
	for _, d := range []time.Duration{-time.Second, 0, 3 * time.Millisecond, 0} {
		began := time.Now()
		if err := clock.Sleep(d); err != nil || time.Since(began) < max(d, leastSleep) {
			t.Errorf("Sleep(%v) took %v: %v", d, time.Since(began), err)
		}
	}
}
