package engine

import (
	"testing"
	"time"
)

func TestOnlyAWorkerThatKeepsComputingWithNothingToDoSpins(t *testing.T) {
	var w watch
	hot := func() time.Duration { return watchPeriod }
	withARound := func() time.Duration {
		w.begin(func() task { return task{} }, nil)
		w.end()
		return watchPeriod
	}
	for look := 1; look <= spinLooks; look++ {
		if w.spins(withARound) || w.spins(hot) != (look == spinLooks) {
			t.Fatalf("look %d is wrong", look)
		}
	}
	if !w.spins(withARound) || w.spins(func() time.Duration { return 0 }) {
		t.Error("only a look that finds it at rest should clear the worker")
	}
}
