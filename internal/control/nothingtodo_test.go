package control

import (
	"context"
	"net/http/httptrace"
	"testing"

	"valmont.example/kestrel/internal/proto/rpc"
)

func TestACommandWhoseAnswerWasLostStillLearnsWhetherItHadNothingToDo(t *testing.T) {
	c := newCluster(t)
	for _, heldAlready := range []bool{false, true} {
		command := rpc.AsOneCommand(t.Context())
		c.want(c.operator.HoldStageTwo(command, true), nil) // the effect below never hears this answer
		ctx, effect := rpc.WatchEffect(command)
		cut, cancel := context.WithCancel(ctx)
		_ = c.operator.HoldStageTwo(httptrace.WithClientTrace(cut, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { cancel() }}), true)
		cancel()
		if c.want(c.operator.HoldStageTwo(ctx, true), nil); effect.NothingToDo() != heldAlready {
			t.Errorf("with a hold in force already (%v), it finds nothing to do: %v", heldAlready, effect.NothingToDo())
		}
	}
}

func TestARepeatedAcknowledgementStillLearnsWhetherItHadNothingToDo(t *testing.T) {
	c := newCluster(t)
	c.want(c.operator.HoldStageTwo(t.Context(), true), nil)
	for _, seenAlready := range []bool{false, true} {
		command := rpc.AsOneCommand(t.Context())
		c.want(c.operator.Acknowledge(command, "stage2_held"), nil) // the effect below never hears this answer
		ctx, effect := rpc.WatchEffect(command)
		cut, cancel := context.WithCancel(ctx)
		_ = c.operator.Acknowledge(httptrace.WithClientTrace(cut, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { cancel() }}), "stage2_held")
		cancel()
		if c.want(c.operator.Acknowledge(ctx, "stage2_held"), nil); effect.NothingToDo() != seenAlready {
			t.Errorf("with the alarm acknowledged already (%v), it finds nothing to do: %v", seenAlready, effect.NothingToDo())
		}
	}
}
