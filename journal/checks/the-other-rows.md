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
| The planner | In 24 fills beside `32c69332`, every decision matched the model. Narrow ports at the stores cost 86 events in six spells, against 737. Narrow ports at the farm cost as much as before, 0.7 to 1.6 s each time, although the site's model had shown a gain |
| Retired racks | Control led again without one member in 4 of 4 tries, where `32c69332` did not |

## Second readings of changed tests

| Change | Verdict |
|---|---|
| `TestOpenBugAnOustedMoversFailedLookCountsAsALoss` was reversed | Right. A paused mover's late report of a true loss is what stopped the freeing |
| `TestAFailedProbeGivesUpNoBacklogThatIsStillBeingSent` | It sets its time an hour ahead, so it does not test the window of 5 s |
| `TestALaggingFeederIsWaitedForUntilAnUnmaskBegins` | Stricter on whole events, but it checks the lag's last events only if the readout is hurried |
| `TestCountsThatFindNoRoomAreStillEligible` | It keeps its assertions, but no longer goes through a worker |
| `TestStarvedBuildersAfterAHandover` | Stricter than before, but its 1.1 s fits only its six seeds. Three of 24 exceed it |
| `TestBuildersThatWereSlowBeforeAHandover` | A weak guard. Without the fix it fails one seed, by 9 ms. Both should bound the mean of more seeds |
| `TestOnlyWaitsForWholeEventsSingleAMachineOut`, `TestTheAlarmsGetEachRunsNewCountsOnce`, and the two tests of clock steps that became limits | No second reader yet |
| The others of summaries, exports, movers, histograms, the history and readouts | As strict, or stricter |

Two scripts can no longer make their case. `histograms_count_a_tail_in_the_stopped_run.py` gets no tail, since a stop waits for its feeders. Its author and its tester each made real late runs in another way, and both passed. `late_stuck_flag_never_reaches_a_freed_run.py` passed three times without its precondition, which only its fixer has checked.

## The mended lagging feeder

The sixth tester played 54 scenes on the mended code, and found no wrong event. But four of the six finds were cured and no more, and six further cases were worse than before: a restart of the prompt feeder, a readout that is down for 3 s, a forced stop and a restart, a power cut, a disk that hangs in mid-lag, and a rollback. Each cost up to 7,100 events or brought prescales. [The change was undone](../setting-packets-aside.md), and eleven scenes then showed none of them.

## Fixes that no tester has tried

These came after the testers' reports: the places on trial after a stop, the wait for room with no beam, the saved note of an outage, the histograms' sparse counts and bursts, the floor's lower mark, the naming of a narrow readout, the movers' hooks, patience and misreadings, the true window of the first load, the replaced synthetic detector, and what a revoked user may read. Most passed the script of the tester who had found the bug.

## The top rate

`fan-in-faults.yaml` ran on a 32-core EPYC, in turn, after one fill each to warm up. Both programs passed 3 of 3 at 90,000 events/s, and no fill had dead time.

| At 108,000 events/s | Passed | Worst residence, ms | Core-seconds that the host took |
|---|---|---|---|
| `32c69332` | 2 of 3 | 792; 862; 1,821 | 1; 0; 58 |
| `788cec12` | 1 of 3 | 1,026; 936; 1,652 | 0; 0; 14 |

The cost for each byte was the same. So few fills can neither show nor rule out a small loss.

A second series compared `f4af0feb` with `32c69332` at 108,000, five times each, on a host that took 11 to 191 core-seconds from each fill. Neither passed any, and neither had dead time, except the older program in its fill to warm up. The worst residences were 1,159 to 1,888 ms and once 4,282, against 1,405 to 2,539. That one fill also took 6.3 s to drain, and is not traced.

## Old scripts

At `a4a77355`, 36 of the 38 cases of parts A, C, D and E passed, and the other two no longer run, as before. At `f6fc439a`, 55 of the 58 cases of parts G, J and L passed, and three lacked their S3 server.

At `f4af0feb`, 193 cases ran: those of rows G7 and J1, which include those three, and all of parts M, Y, Z, R, T, U, W and H. One failed, six could not make their case, and the rest passed. Parts B, N, S, V and `kept` have not been run.

| Case | Outcome |
|---|---|
| H1, `old_control_node_answers_for_the_site.py` | **Fails.** A control node that returns with the program of `f2fe9f4` refuses newer calls although it only follows. The likely cause is that a client no longer asks a member that has refused it whether it leads. That change is older than `32c69332` |
| U2's `fill_is_100_percent_although_its_tail_lost_events.py`, Z3's tail, and M9's late flag | They can no longer make their cases |
| U3's `hadd`, Z6's even bins, and Z3's constants | ROOT or pyarrow was missing. The last two passed on earlier commits |

## Leads

- A board with ten hits a second that was dead for 6 s once left 17 blocks good, and a stuck last block was once good when the whole farm was killed at the stop. Fourteen directed tries repeated neither.
- A holder that is only cut off, and spills after its last heartbeat, may lose that part of its backlog to a spare. That was [reproduced and fixed](../bugs/a-cut-off-holders-spill-was-not-fetched.md).
- After a stop at site version 3 and then the finish, a new leader may list the run as not ended again. That was [reproduced and fixed](../bugs/the-upgrade-did-not-store-a-returned-stop.md). At version 3 an early start gives up on stalled feeders after 5 s.
- After a step back of control's clock, `history` seems to list later lines first.
- Unmounts of a few milliseconds left stray files in the bare mount point.
- A refill waits on a hung destination although a third is sound, only logs a spoiled source, and does not fill a first destination that has a new URL. `transfer` by command may restore a freed run into a bare mount point.
- A long fault may be diluted in a fast backlog's histograms, and missed.
- A dead board that makes a line's own algorithm fail can still fill quarantine, since those events are promised to be kept.
- `upgrade finish` does not check that control has the signal files, which every later start needs.
