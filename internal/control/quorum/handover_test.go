package quorum

import (
	"context"
	"sync"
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

// A write of the database that hangs holds this lock. It stops every read, and none of raft's heartbeats.
func TestALeaderWhoseDatabaseHangsGivesWay(t *testing.T) {
	c := startTrio(t, func(*Member) {})
	hung := c.next().leader
	time.Sleep(2 * time.Second) // for etcd's first entries, since one that waits to be applied stops the heartbeats too
	reads := hung.running().Backend().ReadTx().(sync.Locker)
	reads.Lock()
	defer reads.Unlock()
	for leader := hung; leader == hung; { // a busy machine may have held an election of its own meanwhile
		leader = c.next().leader
	}
}

func TestANewLeaderHasAsLongAsAnyToReadItsDatabase(t *testing.T) {
	never := &Member{}
	if now := time.Now(); never.stuck(now.Add(-proofLife)) || !never.stuck(now.Add(-2*proofLife)) {
		t.Error("a leader that has never read must outlast its first attempt, and not its second")
	}
	if sound := (&Member{provedAt: time.Now()}); sound.stuck(time.Time{}) {
		t.Error("a leader that has just read is stuck")
	}
}
