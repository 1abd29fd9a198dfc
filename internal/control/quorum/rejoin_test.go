package quorum

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

func TestWipedMemberRejoins(t *testing.T) {
	c := startCluster(t, 3)
	c.awaitVoting()
	_, followers := c.progress()
	victim := followers[0]
	c.kill(victim)
	must(t, os.RemoveAll(c.dir(victim)))
	c.start(victim)
	c.awaitAction(victim, copyState)
	c.needs(victim)
}

func TestRolledBackMemberRejoinsUnderTheSameLeader(t *testing.T) {
	c := startCluster(t, 3)
	_, followers := c.progress()
	victim := followers[0]
	rollBack := c.backUp(victim)
	c.progress()
	c.kill(victim)
	rollBack()
	c.start(victim)
	c.awaitAction(victim, copyState)
	c.needs(victim)
}

func TestRolledBackLeaderRejoinsUnderANewOne(t *testing.T) {
	c := startCluster(t, 3)
	victim, _ := c.progress()
	rollBack := c.backUp(victim)
	c.progress()
	c.kill(victim)
	rollBack()
	c.progress()
	c.start(victim)
	c.awaitAction(victim, copyState)
	c.needs(victim)
}

func TestAllKilledAtOnceResume(t *testing.T) {
	for name, members := range map[string]int{"one": 1, "three": 3, "five": 5} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, members)
			for range 2 {
				c.kill(c.all()...)
				c.start(c.all()...)
				c.progress()
			}
			c.needs(0)
		})
	}
}

func TestAllKilledAndOneWiped(t *testing.T) {
	c := startCluster(t, 3)
	leader, _ := c.progress()
	c.kill(c.all()...)
	must(t, os.RemoveAll(c.dir(leader)))
	c.start(c.all()...)
	c.progress()
	c.needs(leader)
}

// The case that etcd alone gets wrong. Commits rest on the leader and one follower;
// that follower is rolled back and the leader is down. The rolled-back member and
// the lagging one are a majority, and neither has the commits.
func TestRolledBackMemberWaitsWhileAnotherIsDown(t *testing.T) {
	c := startCluster(t, 3)
	leader, followers := c.progress()
	victim, lagging := followers[0], followers[1]
	rollBack := c.backUp(victim)
	c.kill(lagging)
	c.progress()
	c.kill(leader, victim)
	rollBack()
	before := c.commits()
	c.start(victim, lagging)
	c.awaitAction(victim, awaitAll)
	c.awaitAction(lagging, awaitAll)
	time.Sleep(2 * electionTicks * tick) // long enough for an election, were they to hold one
	if c.commits() != before {
		t.Fatal("two members with old logs elected a leader")
	}
	c.start(leader)
	c.progress()
	c.needs(victim)
}

func TestRolledBackMemberWaitsBesideARunningOne(t *testing.T) {
	c := startCluster(t, 3)
	_, followers := c.progress()
	victim, down := followers[0], followers[1]
	rollBack := c.backUp(victim)
	c.progress()
	c.kill(victim, down)
	rollBack()
	c.start(victim)
	c.awaitAction(victim, awaitAll)
	c.start(down)
	c.progress()
	c.needs(victim)
}

func TestDamagedLogIsReplaced(t *testing.T) {
	c := startCluster(t, 3)
	c.awaitVoting()
	victim, _ := c.progress()
	c.kill(c.all()...)
	logs, err := filepath.Glob(filepath.Join(c.dir(victim), "etcd/member/wal/*.wal"))
	must(t, err)
	f, err := os.OpenFile(logs[0], os.O_WRONLY, 0)
	must(t, err)
	_, err = f.WriteAt([]byte("not what etcd wrote"), 30)
	must(t, err)
	must(t, f.Close())
	c.start(c.all()...)
	c.awaitAction(victim, copyState)
	c.needs(victim)
}

func TestPausedLeaderIsFencedOff(t *testing.T) {
	c := startCluster(t, 3)
	c.awaitVoting()
	old, _ := c.progress()
	c.signal(old, syscall.SIGSTOP)
	c.await("another leader", func() bool { return c.leader != old })
	c.signal(old, syscall.SIGCONT)
	c.awaitAction(old, "no longer leading")
	c.needs(old)
}
