# A block is good only on evidence

## The problem

[The first check of the boards](flags-of-bad-boards.md) passed a block unless something objected. Two testers found five ways in which nothing did: [a backlog](bugs/a-stuck-board-passed-in-a-backlog.md), [a wide farm](bugs/a-stuck-board-passed-on-a-wide-farm.md), [a mostly dead detector](bugs/a-mostly-dead-detector-was-good.md), [a long block](bugs/a-long-block-hid-lost-samples.md) and [a revised block](bugs/a-revised-block-was-good-unchecked.md).

## The design

One function, `vouched` in `monitor/stuck`, now moves the boundary before which blocks can be good. It needs three kinds of evidence.

- **Samples throughout the block.** Farm nodes sample by beam time, and say which events they drew from. Over 2 s of built events without a sample of every board leave their blocks unchecked.
- **Comparisons from that stretch of beam.** About ten events a second are *landmarks*, on which the nodes agree by beam time alone. A landmark is fetched whole even in two steps. A node that has nothing near to compare sends control the landmark's checksums.
- **A first change of every board.** Until then the board holds the boundary back.

The ledger takes the boundary back for a block that gains events.

## The options

Only the chosen design was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Always compare two events of one slice | A thin beam has slices of one event, which is the very case of the wide farm |
| Let control compare all samples by their checksums | Forty samples a second from each of 2,000 nodes are 150 MB/s. With forty from the whole farm, a large site would lose its power to judge quiet boards |
| Hold a block until every board has changed in it | One board with a hit a minute would leave almost no block good |
| Flag a board that has never changed as soon as the busy boards have had 50 hits | That is about a second, so a sound quiet board would spoil the start of every first fill |
| Leave a revised block unchecked for good | It is safe, and is what site version 3 does. But one hung builder would then cost a sound block |
| Take the whole check back to a revised block | The farm has dropped the samples of the blocks after it |

## The cost

`BenchmarkSample` has a node build 200 slices of 32 events of 120 KB in a second of beam. These are three runs each, on cores that a small site shared.

| Sampling, in ms of one core for each second of beam | Before | After |
|---|---|---|
| All 480 boards live | 1.0, 1.1, 1.3 | 1.8, 1.9, 2.0 |
| 100 boards that never change | 1.4, 1.6, 1.6 | 4.7, 5.0, 5.3 |

In two steps, a site fetches about ten more whole events a second, and every slice of a single event. Where a slow readout's boards are fetched last, those slices wait for it.

## The checks

The change is commit `80f17e2e` and the five before it. The testers' six scripts all failed before it, and passed three times of three after it.

Twenty-seven sound fills each had three of these killed in turn: a farm node, the whole farm, the leader and the dispatcher. Their blocks lasted from 0.2 to 5 s, at 20 or 500 events a second. No block was flagged or left unchecked.

One schedule of the record's checker kills the whole farm together with the leader, and later rolls the ledger back. It left 58 blocks unchecked, against 55 before the change, since those faults destroy the samples.

## What is left

- A board that has changed, but is too quiet to miss 30 changes in 30 s, holds up no block.
- Up to 2 s of beam without samples is still vouched for by the samples around it.
- If the beam comes only in short trains that never cross a multiple of 100 ms, it may have no landmarks. Blocks that are built in two steps then stay unchecked unless other events are fetched whole.
