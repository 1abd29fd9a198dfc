package quorum

import (
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// mirroredFile stands in for the stores' mirrors. It has the highest value of the counter that they know of.
const mirroredFile = "mirrored"

// askStores lets a member process refound, and with little delay, if its test has written that file.
func askStores(m *Member, dir string) {
	path := filepath.Join(dir, mirroredFile)
	if _, err := os.Stat(path); err != nil {
		return
	}
	m.refoundAfter = 500 * time.Millisecond
	m.config.Era = func(key string, _ []byte) (int64, bool) { return 0, key == "counter" }
	m.config.Vouched = func(record []byte) bool {
		text, _ := os.ReadFile(path)
		mirrored, err := strconv.Atoi(string(text))
		own, _ := strconv.Atoi(string(record))
		return err == nil && own >= mirrored
	}
}

// mirror has the stores know of so many commits, and confirm any leader.
func (c *cluster) mirror(commits int) {
	must(c.t, os.WriteFile(filepath.Join(c.site.Dir, mirroredFile), []byte(strconv.Itoa(commits)), 0o600))
	must(c.t, os.WriteFile(filepath.Join(c.site.Dir, confirmedFile), nil, 0o600))
}

// In most of these tests the stores know of no commit, so only the members' own logs keep a commit from being lost.

func TestAMajorityGoesOnAfterAPowerCutThatKillsTheRest(t *testing.T) {
	for name, members := range map[string]int{"three": 3, "five": 5} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, members)
			c.mirror(0)
			leader, followers := c.progress()
			dead, left := append(slices.Clone(followers[:members/2-1]), leader), followers[members/2-1:]
			for range 2 {
				c.kill(c.all()...)
				c.start(left...)
				c.progress()
			}
			c.start(dead...)
			c.needs(leader)
		})
	}
}

// restartWithStores gives every member process the stores to ask.
func (c *cluster) restartWithStores() {
	c.mirror(0)
	c.kill(c.all()...)
	c.start(c.all()...)
	c.awaitVoting()
}

// The silent member is a leader that still runs. It must not write into the new founding, or the new founding into it.
func TestOneRestartBesideASilentLeaderLeavesALeader(t *testing.T) {
	c := startCluster(t, 3)
	c.restartWithStores()
	silent, others := c.progress()
	c.signal(silent, syscall.SIGSTOP)
	c.kill(others[0])
	c.start(others[0])
	c.progress()
	c.signal(silent, syscall.SIGCONT)
	c.awaitAction(silent, "keeping this member's earlier folder")
	c.needs(silent)
}

func TestAnOldDiskFoundsNothingAndVotesOnlyWithTheNewestLog(t *testing.T) {
	c := startCluster(t, 3)
	leader, followers := c.progress()
	victim, lagging := followers[0], followers[1]
	rollBack := c.backUp(victim)
	c.progress()
	c.kill(lagging)
	c.progress()
	c.kill(leader, victim)
	rollBack()
	before := c.commits()
	c.mirror(before)
	c.start(victim, lagging)
	c.await("the stores' refusal", func() bool { return strings.Contains(c.logs[victim]+c.logs[lagging], string(awaitStores)) })
	if c.commits() != before {
		t.Fatal("two members with old logs elected a leader")
	}
	c.kill(lagging)
	c.start(leader)
	c.awaitAction(victim, followFounder)
	c.progress()
}

// The member that was away and one with an old disk are a majority of the first founding. That must not come back to life.
func TestAnEarlierFoundingIsNotTakenUpAgain(t *testing.T) {
	c := startCluster(t, 3)
	c.mirror(0)
	rollBack := c.backUp(1)
	c.kill(c.all()...)
	c.start(1, 2)
	c.progress()
	c.kill(1, 2)
	rollBack()
	c.start(2)
	c.awaitAction(2, awaitAll)
	c.mirror(1 << 30) // so that they go on only once all have answered
	c.start(0, 1)
	c.progress()
	c.needs(0)
}

var (
	chaosRounds = flag.Int("chaos", 2, "rounds of TestRandomFaultsLoseNoCommit")
	chaosSeed   = flag.Uint64("chaos-seed", 1, "its seed")
)

// Each round kills some members, spoils the disks of a minority, and brings back a random majority. Some of those are killed
// again while they found or follow.
func TestRandomFaultsLoseNoCommit(t *testing.T) {
	for name, members := range map[string]int{"three": 3, "five": 5} {
		t.Run(name, func(t *testing.T) {
			c, random := startCluster(t, members), rand.New(rand.NewPCG(*chaosSeed, uint64(members)))
			c.restartWithStores()
			for range *chaosRounds {
				order := random.Perm(members)
				spoil := c.backUp(order[0])
				if random.IntN(2) == 0 {
					spoil = func() { must(t, os.RemoveAll(c.dir(order[0]))) }
				}
				for _, spoils := range []bool{false, true} {
					c.progress()
					away := random.Perm(members)[:random.IntN(members/2+1)]
					c.kill(append(away, order[:1+random.IntN(members)]...)...)
					if spoils { // the stores know of no commit, so every member must answer
						spoil()
						c.mirror(1 << 30)
						away = nil
					}
					c.startAllBut(away)
					time.Sleep(time.Duration(400+random.IntN(500)) * time.Millisecond)
					c.kill(random.IntN(members))
					c.startAllBut(away)
				}
				c.progress()
				c.awaitVoting()
				c.mirror(0)
			}
			c.kill(c.all()...)
			t.Logf("%d commits, through %d refoundings", c.commits(), strings.Count(strings.Join(c.logs, ""), string(foundAfresh)))
		})
	}
}

func (c *cluster) startAllBut(away []int) {
	c.start(slices.DeleteFunc(c.all(), func(i int) bool { return c.procs[i] != nil || slices.Contains(away, i) })...)
}

func TestAMajorityIncludesAMemberThatHasMovedSinceTheOthersStarted(t *testing.T) {
	c := startCluster(t, 3)
	c.restartWithStores()
	_, lost := c.progress()
	c.kill(lost...)
	must(t, os.RemoveAll(c.dir(lost[0])))
	c.move(lost[0])
	c.start(lost[0])
	c.progress()
}
