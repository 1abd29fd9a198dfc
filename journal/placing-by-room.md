# Placing segments by free room, on few pairs

## The problems

**Uneven disks raised prescales with the buffer 36% full.** Each of three racks had one large store, and one with a sixth of its room. A builder knew the fill only of the stores that it had written to. To keep that knowledge fresh it visited every store in turn, so the small ones reached 94% while the large were at 48%. It then took the two stores in use for the whole site, and reported a full buffer.

**Any two stores shared a little of very many blocks.** Pairs were in effect random. In production a block lies in about 2,100 segments, on 18,000 possible pairs. So the loss of two stores would destroy one part in 18,000 of the backlog, but damage 11% of its blocks, and an analysis drops a damaged block whole.

## How a writer learns the room

I weighed three ways, and built only the last.

| Way | Objection |
|---|---|
| Control sends out a table of the stores' room | The buffer fills fastest when control is down, since stage two then stops |
| The dispatcher gathers the builders' reports, and sends a table back | It adds a message and work to the one node that every event waits for |
| The writer asks the stores | It cannot ask hundreds before each segment |

So the stores are dealt into groups of about twelve, and a writer asks one group for each segment. A site of under 24 stores is one group, and each writer knows its fill exactly. On a larger one each writer has a sample, and the dispatcher averages them.

## How a pair is drawn

The first idea was to give each store a partner for a while, by weighted rendezvous hashing. But the number of stores that choose a given partner is then random, so some stores would carry two or three times the mean load for as long as that lasts. Fixed sets of partners would make a loss rarer, but a dead store could be repaired only from its few partners.

The group's stores are therefore laid on a circle, rack by rack, with arcs as long as their shares of the writes. A pair is two opposite points. Every store gets exactly its share, the two are never in one rack, and a store faces only about two others. All writers lay out the same circle until the clock starts a new turn.

A store's weight is its size times the fourth power of its free share. With the first power, all stores would fill up at the same moment, and a new disk would lag until then. No store gets more than 1.9 times an even share, or one empty disk among full ones would get every write.

I first meant a turn to last some minutes. But the share of blocks that a pair's loss damages depends only on how many pairs are in use at once, and not on how long they stay. Long turns would only put each stretch of a dead store's backlog on two sources, and slow its repair. A turn is two segments long.

## Measured

These figures are from the tests in `internal/storeclient/placement`, which run the real state machine against model stores.

| 2,000 builders, 200 stores, ten racks | Random pairs, by arithmetic | Now |
|---|---|---|
| Pairs in use at once | 1,900 | 220 on average, 311 at most |
| Blocks damaged by the loss of two stores | 11% | 1.2% |
| A store's partners in ten minutes | Nearly all 180 | 29 |

The number of events lost with a pair is the same, and so is the chance of such a loss. They now lie in fewer blocks. A site with no more builders than stores gains little, since it has few pairs in use anyway.

With stores of sizes one and six, every writer's estimate stays within one point of the true fill up to 90%. On real processes, the site that used to drop 1,400 to 2,000 events before it was 55% full drops none.

## What it costs

A builder now asks up to 23 stores for their room for each segment. Four alternating pairs of fills compared commit `e3ffe42b` with that commit plus this change, the [third copy](a-third-copy.md) and the [changes to repair](repair-beside-the-beam.md). Each ran the reference workload for 17 s at 4,000 events a second, on six builders and six stores in memory, with a new seed for each pair.

| Processor seconds | Before | After |
|---|---|---|
| Farm | 11.21, 10.99, 10.76, 11.04 | 11.20, 11.43, 10.49, 10.90 |
| Stores | 5.13, 5.27, 4.95, 5.14 | 5.31, 5.46, 4.92, 4.81 |

The means are the same, at 11.0 and 5.1. The worst residence was 58 to 67 ms before, and 63 to 74 ms after. The top rate itself was not measured here.
