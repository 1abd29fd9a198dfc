package follower_test

import (
	"testing"
	"time"

	"valmont.example/kestrel/internal/dispatch/host"
	"valmont.example/kestrel/internal/proto/timing"
	"valmont.example/kestrel/internal/readout/follower"
)

func TestANewMachineTakesNoMarkUntilTheCallToTheOldOneHasTimedOut(t *testing.T) {
	const buffer = 2 * time.Second
	start, calls := time.Unix(1000, 0), timing.CallsFor(480, buffer)
	f := follower.New(start, follower.Config{Calls: calls, Buffer: buffer}, follower.State{})
	for waited := time.Duration(0); waited <= buffer/2; waited += follower.StepEvery {
		_, mayMark := f.StopOf(start.Add(waited), 1, 0)
		if mayMark && waited <= host.AnswerWithin+calls.Every {
			t.Fatalf("it takes marks after %v, before the dispatcher can have told it of a stop", waited)
		}
		if !mayMark && waited == buffer/2 {
			t.Error("it still waits when half of its memory is used")
		}
	}
}
