# How a control member rejoins

## The problem

Raft assumes that a member never forgets what it acknowledged. Ours must survive a wiped disk and one rolled back by
20 s, and a member cannot tell a rolled-back disk from a current one.

To see what etcd 3.7.4 does alone, the tests in `internal/control/quorum` were run with the rule changed to "always start
from your own disk". In them the leader commits a counter, and a value confirmed twice is a lost commit.

| Case, three members | etcd alone |
|---|---|
| Wiped, same leader | Panic: `tocommit(29) is out of range` |
| Rolled back, same leader | The same panic |
| Rolled back, new leader | Starts normally |
| Rolled back, the leader down, the third member lagging | The two elect a leader, and **13 confirmed commits are lost** with no error |

The last row would let the ledger accept a second claim on an event.

## Options

Only the first and last were run. The middle two were dropped on paper.

| Option | Verdict |
|---|---|
| Start from the disk | Above. |
| Remove the member, add it as a learner, promote it: etcd's documented repair | It would have to be done at every start, since no start can be trusted. Meanwhile there are two voters of two, so a second fault stops control with a membership change half made. It also needs a quorum, so a power cut needs a second mechanism. |
| With no quorum, let the newest log found a new cluster (`ForceNewCluster`) | It discards entries past the member's own commit index, which may have been committed, and leaves the state on one disk until the others are back. |
| Fixed membership: copy a live quorum's state, or compare logs with all | Chosen. |

## The rule

`decide` is a pure function of every member's report.

**With a live leader**, the member fetches another's database and installs it as raft would a snapshot, before its own
etcd starts. The donor first commits a barrier. That proves a quorum without the newcomer, and lies after everything that the
newcomer ever acknowledged, so the leader's memory of its progress is true again and nothing panics. Every restart
copies, needed or not: there is one path, it is exercised all the time, and it also heals a damaged log.

**With no leader**, it waits for all members. Those with the newest log start. Lagging ones start only as far as a majority
needs them, so every election needs a vote from a newest log, and raft's own check does the rest. The first idea, to start
everyone once logs had been compared, is wrong: two lagging members can still elect each other. A test tries every mix of
four logs on 1, 3 and 5 members. A first start is the same rule with all logs empty.

The plan was to use etcd's `embed` package. It never dials from a loopback address of our choosing, so cutting a node off by
address would have left its outgoing connections open. We build `etcdserver` directly, which also removes the client port and lets
the reports share the peer port.

## Measurements

Three processes on one shared 32-core machine with a load average of 14 to 23, and a state of one key.

| From, to | Trials | Median | Worst |
|---|---|---|---|
| Leader killed, next commit; 10 ticks of 100 ms | 12 | 1.35 s | 3.41 s |
| The same; 20 ticks of 50 ms (kept) | 20 | 1.25 s | 1.80 s |
| Wiped member started, following again | 20 | 0.08 s | 0.10 s |
| All started after a kill, next commit | 20 | 0.41 s | 1.50 s |

The 3.41 s looks like a split vote, which finer ticks make rarer. So few trials do not prove that they helped.

141 random rounds on three and five members killed any number of them, wiped or rolled back a minority, restarted them
in random order, and killed some again as they started. None of 15,041 commits was lost, and etcd logged no error.

## What it costs

- With no leader alive, control waits for *every* member, where plain raft needs a majority. The beam does not depend on
  control, so we pay in stage-two delay. An empty replacement counts as an answer.
- A copy takes as long as the ledger is large. That was not measured with a large ledger.
- A lost disk also forgets votes. The copy marks the vote in the barrier's term as spent, and with three members the barrier
  shows that nobody is in a later one. With five, a candidate in a later term could hold a forgotten vote, if it stayed frozen for
  the whole rejoin and then collected another delayed one. That case turned out to be closed by the barrier, and [another was not](bugs/a-forgotten-vote.md).

## Slow disks, and two machines under one name

This detail comes from [the manual](../docs/control-quorum.md), which keeps what a user must know.

A control node whose disk is full, or has taken no write for 5 s, counts as one that does not answer. A leader hands over if its disk hangs, or if it usually takes 50 ms for a write and another node's is four times as quick.

Only one machine at a time takes part under a control node's name. If a machine that was replaced boots again, the one in the other nodes' site files takes part, and `node_mismatch` names the other.
