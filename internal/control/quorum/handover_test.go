package quorum

import (
	"context"
	"testing"
	"time"
)

func TestALeaderHandsOverToTheMemberThatItNames(t *testing.T) {
	c := startTrio(t, func(*Member) {})
	first := c.next()
	var heir *Member
	for m := range c.stops {
		if m != first.leader {
			heir = m
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for heir.Leader() == "" && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	for heir.Leader() != heir.config.Node.Name() && ctx.Err() == nil { // a busy machine may hold elections of its own
		for m := range c.stops {
			try, cancel := context.WithTimeout(ctx, 2*time.Second)
			_ = m.HandOver(try, heir.config.Node.Name())
			cancel()
		}
	}
	must(t, ctx.Err())
}
