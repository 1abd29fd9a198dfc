# A feeder that crashed lost up to 100 ms of events

## The problem

To make [idle readouts cheap](../idle-readouts.md), a large site asks its feeders for a mark only every 100 ms. The feeder library published its packets in the ring only with a mark, and a readout takes only what a mark covers. So a feeder that crashed or hung lost everything since its last mark. Before that change it lost at most 4 ms.

`TestAFeederOfALargeSiteThatCrashesOrHangsLosesOnlyItsLastMilliseconds` shows it. Its feeder writes 190 events, one each millisecond, and then fails. The readout had 100 of them, and now has at least 185.

## Options

| Option | Verdict |
|---|---|
| Send a mark every 4 ms again | That is 250 wake-ups a second in each readout, at about 55 µs each, or 6.6 cores for 480 readouts |
| Publish packets every 4 ms, and let the readout infer a mark from them when the feeder is gone | Not built. A packet's beam times only set its events' age, and its IDs may be damaged. A mark that was inferred from them could put events into the wrong block |
| **Publish packets every 4 ms, with a mark that is posted in the ring's header** | Kept. The mark is the feeder's own statement, and passes the same checks as one that is sent. Posting is five stores to memory, and no system call |

The readout takes the posted mark when the connection ends. It also does so when a sent mark is 50 ms overdue, because a feeder that hangs would otherwise lose the same events. That check rides on the readout's other periodic work, so it adds no wake-up.

A feeder on TCP has no memory that outlives it. It is asked to mark every 4 ms again, so its readout does not get the saving.
