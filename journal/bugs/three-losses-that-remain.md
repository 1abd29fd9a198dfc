# Three losses at the readouts that remain

A review of the known issues listed these three as limits with no failed attempt behind them. A cure for the last [was built and undone](../setting-packets-aside.md#why-it-was-undone). The other two cannot be, under the present promises.

## A late stop leaves an incomplete tail

Readout R is cut off from every other node when the run is stopped. The others cannot tell whether R is taking beam or has lost power, and must choose before R is back.

- If they stop, and R was taking beam, R has IDs that they lack. Promise 1 gives each a decision, which can only be `incomplete`.
- If they go on, and R had lost power, they have IDs that R lacks, with the same outcome.

R cannot stop by itself, since a cut with no stop must lose nothing. So every rule has a history with incomplete events after the command. Going on, as [the old stop](../a-stop-is-a-label.md) did, is the worse choice: the tail then fills the spills in which the stopped run's own events wait for R.

**Tried.** A reviewer proposed going on for a limited time. We stopped the boards 10 s later in the dispatcher's test rig, at 1,000 events a second, and counted the tail's `incomplete` events.

| Readout R | Stopping at once | Going on for 10 s |
|---|---|---|
| Is cut off for 4 s | 4,000 | 0 |
| Is cut off for 20 s | 20,000 | 10,000 |
| Is cut off for 9 s, and the spills hold 5 s | 9,000 | 6,080 |
| Is dead | No tail | 10,000 |

The stopped run was the same under both rules. Going on cures a short cut, but gives every stop beside a dead readout the very fault that it was to cure, so we did not keep it. This is a choice between two losses, and all the events of both come after the command.

**Test.** `TestTheTailOfALateStopIsWhole`, an expected failure.

## A lone readout's corrected counter is refused

A counter that jumps sends the same bytes as one that is right after an outage of its boards. Promise 5 therefore makes the site close that block with the skipped IDs in it, and the events after the jump get final decisions. The correction can come at any later time. The true events then carry IDs of a closed block with the beam times of later ones, and will reach IDs that already have decisions. Taking them breaks promise 5 and then promise 1. Giving them other IDs changes the boards' checksummed bytes. Only a new fill has room for them.

**Test.** `TestACorrectedCounterIsRefusedUntilItHasPassedItsJump`, which demands that the loss is loud. `TestALoneReadoutTakesEventsAgainOnceItsCounterIsCorrected` is the expected failure.

A review noted that this does not cover a correction that comes before any skipped ID has a decision. We read the code for that case, and did not try a fix. On a working site, the dispatcher gives the jumped events out about 10 ms after their mark, and the stores then offer the results whatever the readout says later. So a readout could take its mark back only if it had told nobody. The cure that is left to try is to keep a large jump in doubt for up to half of the buffer's time. That would delay the beam after every real outage of the boards, and would help only a feeder that corrects itself within that second.

The other half of T10, the limit of 8 MiB on an event, was not tried either. It is part of the fragment's format, the spill's format and the feeders' header, and `b2c413b` cannot read a larger fragment. `TestAnEventOverEightMiBIsKeptIfTheReadoutHasRoom` is its expected failure.

## A feeder that lags too far loses its fragments

Whole events at a lag of L need room for L seconds of all other boards' data, so some lag is always too long. But the bound is lower than it need be if the lagging feeder shares a readout. Only merged events can be spilled, so the other feeders' packets must wait in their rings, and the limit is about half of `readout_buffer` however large the spill is.

This was designed, and not tried. The prompt feeders' packets could wait on the spill's disk. They would have to be synced and recovered there, or a short restart would lose what it now keeps. That needs a second kind of spill file. Giving such a feeder a readout of its own has the same effect.

**Test.** `TestALaggingFeederIsWaitedForWhileTheSpillHasRoom`, an expected failure.

## A second reading

A developer who had not written the arguments above looked for a way round each, by reading only.

**The late stop.** Two more rules seem to escape the choice. The other readouts could go on taking beam, and drop it unless R turns out to have it. Or R could drop what it took past the stop, as in a generated run. Both leave fragments that entered a readout with no decision, which the first promise forbids, and the second [was tried and failed the checker](../late-lanes-and-overflow.md#a-readout-that-is-fed-past-the-stop). The argument holds.

**The corrected counter.** The argument holds too. One ID cannot have two final decisions in a fill, so any cure needs a new fill. The site could start one by itself, but only run control may do that today.

**The 8 MiB.** A builder sets aside room for two of the largest events in each slot, and a judge for one in each chunk, so that no event waits for memory. Some bound is therefore needed, and a higher one only moves the limit, at a cost in memory on every farm node. The bound is also compiled into the feeders and readers that users have built. No higher one was tried.

[A third reader](../checks/limits-and-excuses.md) agreed, so these three have left the known issues, and their tests pin them as limits.
