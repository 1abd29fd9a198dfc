# A block is good only on evidence

## The problem

[The first check of the boards](flags-of-bad-boards.md) passed a block unless something objected. Two testers found five ways in which nothing did: [a backlog](bugs/a-stuck-board-passed-in-a-backlog.md), [a wide farm](bugs/a-stuck-board-passed-on-a-wide-farm.md), [a mostly dead detector](bugs/a-mostly-dead-detector-was-good.md), [a long block](bugs/a-long-block-hid-lost-samples.md) and [a revised block](bugs/a-revised-block-was-good-unchecked.md).

## The design

One function, `vouched` in `monitor/stuck`, now moves the boundary before which blocks can be good. It needs three kinds of evidence.

- **Samples throughout the block.** Farm nodes sample by beam time, and say which events they drew from. Over 2 s of built events without a sample of every board leave their blocks unchecked.
- **Comparisons from that stretch of beam.** About ten events a second are *landmarks*, which at first were chosen by beam time alone. A landmark is fetched whole even in two steps. A node that has nothing near to compare sends control the landmark's checksums.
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

## Comparisons, not samples

The next tester passed stuck boards in four more ways: [fetched last](bugs/a-stuck-board-passed-when-fetched-last.md), [in trains](bugs/a-stuck-board-passed-in-trains.md), [with older farm nodes](bugs/a-stuck-board-passed-with-older-farm-nodes.md) and [sparse in a backlog](bugs/a-sparse-board-passed-in-a-backlog.md). Each time a stretch had samples, but too few comparisons of one board for the rule to object, and that silence passed for evidence.

Since `61ccb239`, `watches` decides which half seconds count, and `vouched` waits for the others as it does for lost samples. Each board must have changed, or have been compared once in each 250 ms or in every second event. At that rate a busy board is missed within the 2 s that are bridged anyway. A block is not bridged at all if its few samples speak against a busy board.

That rule alone would leave a sound site in trains unchecked, so the farm gives more evidence. It makes up for the samples of gaps, spaces landmarks by ID, and searches for the hits of resting boards.

These options were rejected on paper.

| Option | Why not |
|---|---|
| Fetch two events of every slice whole | That is 6% of a slow readout's data in slices of 32, and every slice would wait for it |
| Space landmarks by the rate within the slice | A beam that is on for 1% of the time would have one in ten seconds |
| Leave unchecked any block in which a busy board did not change | With a few events in a block and 480 boards, chance would spoil most blocks |

`BenchmarkSample` ran alternately before and after, three times each. Landmarks are a little more frequent, and each is a sample.

| Sampling, in ms of one core for each second of beam | Before | After |
|---|---|---|
| All 480 boards live | 1.7, 1.7, 1.8 | 2.2, 2.3, 2.4 |
| 100 boards that never change | 4.5, 4.9, 6.2 | 6.7, 7.3, 8.8 |
| 100 boards at rest, which were not searched before | | 7.2, 7.9, 8.7 |

## What is left

- A board that has changed, but is too quiet to miss 30 changes in 30 s, holds up no block.
- Up to 2 s of beam without samples is still vouched for by the samples around it.
- A board that is fetched late is judged only by the events that are built whole.
- Two bugs are among the [known issues](../README.md#known-issues): samples that die with the farm and the leader, and the alarm on a wide farm.
