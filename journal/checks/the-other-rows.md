# Tests of the fixes of histograms, yields, copies, feeders and the planner

The testers were all models, and none had written what it tried. Three tried `32c69332` for about 55 minutes each. Five then tried one group of fixes each, for about 25 to 35 minutes, and a sixth tried the mended lagging feeder for under 20. None saw a saved event vanish, double or change. Every tester of a group found a regression or a gap in it. The finds that were fixed have their own entries, and the README has those that are open.

## What held

| Part | Result |
|---|---|
| The record | 27 sites with 1.05 million events, 645 faults and 762 commands, with spares, full buffers, stepped clocks, torn sectors and lost pages. Twenty-two passed every rule. The tester read the other five as documented cases, or as a checker's rule that compares wall-clock times |
| Promises that the record checked | P1–P8, P15–P21, P23, P26–P32, P37, P41–P47, P49, P50, P56–P59, P66–P68, P77–P89, P217–P221 and P362–P365. It did not check latency, tables, buckets, upgrades, drains, `--lose-data` or security |
| 480 readouts on four cores | Only the product's own audit checked these fills. It found no violation at 12,000 events/s, or at 22,000 with 32% dead time |
| The upgrade from `52283076` | Forward, back and forward under faults: six of eight records passed every rule. One had counts in another run's histogram, which is since fixed, and one listed a fallback that the checker did not see, which is not traced. Nine stops that awaited feeders, three left backlogs, S3 and six layouts of mounts lost nothing |
| Feeders and followers | 52 fills with Go and C feeders, and 14 under `examples/run-control`, lost no event |
| Yields | About 2,000 comparisons with values computed from event IDs agreed, over seven fills with changes of stream, prescales, masks, moves and kills |
| Histograms | Twelve runs through 23 actions had no count missing or in another run. Thirty-seven events counted twice at restarts of the farm, as the manual allows |
| Transfers | 371 short unmounts gave no false loss. A soak with a versioned bucket matched every checksum |
| Readers' calls | Thirty of 34 are byte for byte as before they were streamed, and the others differ as intended |
| Retired racks | Control led again without one member in 4 of 4 tries, where `32c69332` did not |

## Second readings of changed tests

| Change | Verdict |
|---|---|
| `TestOpenBugAnOustedMoversFailedLookCountsAsALoss` was reversed | Right. A paused mover's late report of a true loss is what stopped the freeing |
| `TestAFailedProbeGivesUpNoBacklogThatIsStillBeingSent` | It sets its time an hour ahead, so it does not test the window of 5 s |
| `TestALaggingFeederIsWaitedForUntilAnUnmaskBegins` | Stricter on whole events, but it checks the lag's last events only if the readout is hurried |
| `TestCountsThatFindNoRoomAreStillEligible` | It keeps its assertions, but no longer goes through a worker |
| The others of summaries, exports, movers, histograms, the history and readouts | As strict, or stricter |

Two scripts can no longer make their case. `histograms_count_a_tail_in_the_stopped_run.py` gets no tail, since a stop waits for its feeders. Its author and its tester each made real late runs in another way, and both passed. `late_stuck_flag_never_reaches_a_freed_run.py` passed three times without its precondition, which only its fixer has checked.

## Leads

- A board with ten hits a second that was dead for 6 s once left 17 blocks good, and a stuck last block was once good when the whole farm was killed at the stop. Fourteen directed tries repeated neither.
- A holder that is only cut off, and spills after its last heartbeat, may lose that part of its backlog to a spare.
- After a stop at site version 3 and then the finish, a new leader may list the run as not ended again. At version 3 an early start gives up on stalled feeders after 5 s.
- After a step back of control's clock, `history` seems to list later lines first.
- Unmounts of a few milliseconds left stray files in the bare mount point.
- A refill waits on a hung destination although a third is sound, only logs a spoiled source, and does not fill a first destination that has a new URL. `transfer` by command may restore a freed run into a bare mount point.
- A long fault may be diluted in a fast backlog's histograms, and missed.
- A dead board that makes a line's own algorithm fail can still fill quarantine, since those events are promised to be kept.
- `upgrade finish` does not check that control has the signal files, which every later start needs.
