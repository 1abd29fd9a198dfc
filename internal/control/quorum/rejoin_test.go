package quorum

import (
	"context"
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

// etcd applies a committed entry while it is still writing it to a follower's log, and a power cut can come in between.
func TestADatabaseThatIsAheadOfItsLogAndALostDiskLoseNothing(t *testing.T) {
	c := startCluster(t, 3)
	c.awaitVoting()
	_, followers := c.progress()
	ahead, wiped := followers[0], followers[1]
	rollBack := c.backUp(ahead)
	for began := time.Now(); time.Since(began) < 300*time.Millisecond; { // the database is written every 100 ms
		c.progress()
	}
	c.kill(c.all()...)
	path := c.disk(ahead).config
	database, err := os.ReadFile(path.BackendPath())
	must(t, err)
	rollBack()
	must(t, os.WriteFile(path.BackendPath(), database, 0o600))
	must(t, os.RemoveAll(c.dir(wiped)))
	c.start(c.all()...)
	c.awaitAction(ahead, copyState)
	c.needs(ahead)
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

// refound has the members found a new cluster on empty disks, and returns the functions that put the old disks back.
func (c *cluster) refound() (putBack []func()) {
	for i := range c.members {
		putBack = append(putBack, c.backUp(i))
	}
	c.kill(c.all()...)
	for i := range c.members {
		must(c.t, os.RemoveAll(c.dir(i)))
	}
	clear(c.confirmed)
	c.start(c.all()...)
	c.progress()
	return putBack
}

func (c *cluster) founding(member int) uint64 {
	log, err := c.disk(member).read()
	must(c.t, err)
	return log.cluster
}

func TestDisksOfAnEarlierFoundingCanBePutBackOneAtATime(t *testing.T) {
	c := startCluster(t, 3)
	c.awaitVoting()
	first := c.founding(0)
	putBack := c.refound()
	c.awaitVoting()
	c.kill(0)
	putBack[0]()
	c.start(0)
	c.awaitAction(0, keepDisk)
	c.kill(1, 2)
	putBack[1]()
	clear(c.confirmed)
	c.start(1, 2)
	c.awaitAction(2, keepDisk)
	c.progress()
	if c.kill(c.all()...); c.founding(0) != first || c.founding(2) == first {
		t.Errorf("the disks are of foundings %x and %x, and the first was %x", c.founding(0), c.founding(2), first)
	}
}

func TestADiskOfAnEarlierFoundingIsSetAsideForAConfirmedLedger(t *testing.T) {
	c := startCluster(t, 3)
	putBack := c.refound()
	c.kill(c.all()...)
	putBack[0]()
	must(t, os.WriteFile(filepath.Join(c.site.Dir, confirmedFile), nil, 0o600))
	c.start(c.all()...)
	c.needs(0)
	if aside, _ := filepath.Glob(filepath.Join(c.dir(0), "etcd.aside-*/member/snap/db")); len(aside) != 1 {
		t.Errorf("the earlier disk is in %v", aside)
	}
}

// A candidate holds a vote that this member's disk has forgotten. A second vote in that term could make two leaders.
func TestAMemberCastsNoVoteInATermThatACandidateHasReached(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	for _, disk := range []string{"empty", "old"} {
		m := newLoneMember(t, s.Site)
		d, err := m.openDisk()
		must(t, err)
		own := m.ask(t.Context(), m.config.Node)
		candidate := report{State: leaderless, Log: own.Log, Term: own.Term + 7, Identity: own.Identity}
		must(t, m.useOwnDisk(d, []report{own, candidate}))
		if log, err := d.read(); err != nil || log.term != candidate.Term || log.vote == 0 {
			t.Errorf("with an %s disk it starts in term %d with vote %d (%v), and a candidate is in term %d", disk, log.term, log.vote, err, candidate.Term)
		}
		terms(t, newLoneMember(t, s.Site), func(ctx context.Context, store Store) { must(t, store.Commit(ctx, precious, nil)) })
	}
}
