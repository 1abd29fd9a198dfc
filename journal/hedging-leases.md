# Hedging stage two's leases

## The problem

A lease was taken back when its node stopped renewing it, or when its progress stood still for 4 s. A node at a fortieth of its speed does neither.
It kept its tasks and went on taking new ones, and blocks stayed open for 30 s. The same node killed cost 2 s.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A least rate of progress, or a longest lease | One more threshold, which a costly menu or a large segment would pass on every node |
| Take the lease back, and bar the node | A wrong guess throws work away, and a barred node needs trials to show that it has recovered |
| Compare the processor time that nodes get | It misses a slow processor, a slow link, and archiving, which judges nothing |
| **Lease the task again if another node is estimated to finish first** | Chosen. The first commit wins, so a wrong guess costs only idle time, and every race measures both nodes |

## The estimate

The ledger keeps each node's speed, in input bytes a second, for each kind of task. A new lease is due when that speed says. After 2 s its own pace takes over: renewals count the steps done and left.
Two seconds make a crawl as quick to notice as a death. A node known to be slow is hedged at once, so it does not cost those 2 s for each task.

A hedge must gain a quarter of its own time plus one renewal, and that margin doubles with each hedge of the same task, since slow stores make every node late.
It must also gain the time that the queue will take. Without that term a node at a third of the speed would, by the rule, be hedged on every task and add nothing to a backlog.

Each tick lists the leases that are due last, and wakes one idle node. Waking all would have 4,000 requests look at 4,000 leases.

## Measurements

The model in `hedges_test.go` runs the real ledger with 3 to 6 nodes, tasks of 0.3 to 10 s, and one node that drops to between a half and a thousandth of its speed. Each shift is run again with that node dead.

| Over 40 seeds | Slowest block, against a dead node | Work thrown away on a sound farm |
|---|---|---|
| A node that has not been measured is taken to be instant | Within the tolerance | Up to 10%, and over 2% in most seeds |
| It is taken to be like the farm, and a finished task replaces an estimate from a lost race | From 2.4 s sooner to 2.0 s later | None in 24 seeds, and at most 5.6% |

The first guess was wrong because every unmeasured node hedged everything, lost, and came out of the race still looking quick.
The waste that is left is nearly all from the start of a leader's term, when nothing has been measured. The slowest block is later than with a dead node when the dead one happened to hold no task.
The tolerance is the 3 s in which a death is noticed, plus half a task. 200 seeds passed it, with at most one needless hedge on a sound farm and two after a recovery.

On real processes, with one node of four at a fortieth of its speed, the oldest open block was 2.8 s once and under 2 s from then on. With one at a two-hundredth, the drain took 0.8 s.

## What it adds

One feedback loop, the speed that is measured from races, and four constants: the window of 2 s, which is derived from the lease's life, the quarter, a task's fixed cost of 256 KiB, and the weight of a half for older tasks.
The limit on a lease that stands still stays. It is what frees a task on a farm of one node.
