# Tests of the fixes for a fill's end, spares, stores and good blocks

Three testers tried `711c96d2` on real processes: one the clients, one the operator's tools, and one a record of requests under faults. Each group of fixes then went to a tester who had not written it. All were models. The bugs that were fixed have files of their own, and this one has the rest.

## Finds that are open

The README describes how each shows. These causes come from reading the code.

| Find | Trigger | Cause |
|---|---|---|
| Departed racks keep control from electing a leader | Write off one rack of four, and restart the site with another rack and one control node down | `vouchFor` and `racksUnheard` count the racks of the site file, whatever the ledger says of their stores |
| A retired store makes a fill wait | Retire a store under beam, and later lose a store of another rack | `OfferedUpTo` looks at every store, and only those that are present are cleared |
| A hung mount stops all freeing | Free run 1 to a mount, hang it, and free run 2 elsewhere | `CheckOtherRuns` reaches `sameFolder`, whose `os.Stat` has no time limit |
| A hung hook stops other runs | Let the hook take its full minute, and have run 4 decided after run 5 | `turn.schedule` counts a job that only waits for the hook as one of `runsAtOnce` |
| A replaced first destination stays empty | Free to two destinations, replace the first, and trust it | `place` gives `errLost` if `HasOnlyCopy`. It and the readers know only `Freed.URL` |

## Leads that nobody has followed up

- A short farm masked boards that were silent for 0.7 s of each second, in 6 of 11 runs both before and after the look-ahead. A slice that is longer than the sound spell may explain it, and the manual would then allow it.
- Slow stores received about 2.5 times the bytes that the copies need.
- `archive.Away` does not know `destination.ErrUnanswered`, so a follower of freed blocks may give up when the bucket is away for a moment.
- `release check` uses the run's last payloads for all events.
- `exporter.parkedRows` leaves out a sheet whose version no block lists.
- `examples/conditions/job.sh` skips a run, and exits 0, if `conditions list` fails.
- A payload whose set-up spins took a core of each farm node for a minute after its command was killed. Each new payload also had a farm node verify the whole release again.
- A spare readout keeps its entry's rack, so `ok-to-stop --rack` may name it in the wrong one.
- A store that is taken back and dies before its first round may never be written off.
- Taking out an entry that has no `rack` shifts the racks of all later stores.
- With its page and lists lost, a block closes as damaged a second or two before its segments are proved, so a reader can see a false loss.
- `readSpillRecord` takes a missing file for damage, so a short unmount of a readout's disk may make a backlog incomplete for good.
- A quiet board that is known only through `NoteQuiet` may never become overdue once it is dead.
- No tester could make a block be revised under a new leader, so the check of revised blocks has only Go tests.

## Second readings of changed tests

| Change | Verdict |
|---|---|
| The simulation of movers leaves out requests to free that the ledger refuses | Too weak at first. It now leaves out only those for a replaced archive |
| The case "a spill is full" now requires a wait, where it required the loss | As strict for the new rule. It does not check for dead time |
| The dispatcher's rig always has a spill | The assertions are the same, but no test of the host covers a site without a spill |
| The test of a sparse detector has no dead boards | Right under the new rule, but boards that never have a hit in a quiet detector are no longer covered |
| The rig for good blocks skips blocks that have gained events or are unbuilt | As strict, but it cannot catch a ledger that lists such blocks as good |
| A new fault test restarts half of the farm, where its first form restarted all | Weaker than its first form, and in line with the documented limit |
| The gates of site version 4 | The one in `prepareEdit` has no test |
| The simulation's checker of a fill's end has lost its excuses | Stricter. But the simulation no longer reaches `inherited.go` or held verdicts |
| The tests of the readouts' timers went with those timers | Fair. But `TestASecondFaultDoesNotEndTheWaitForAFirstFeeder`, both `TestWhatAnAbsentReadoutBringsBack…` and the test of a readout with no mark have no direct successors |
| `a5b1398d` gives a forced stop 30 s | Weaker, since it gave 1 s |
| The test of a late run waits for the boards' verdict before it copies the run | As strict. It also asserts that verdict |
| `922453c2` excuses a readout that ends a fill at its stop with no feeder | Slightly weaker, since it trusts the readout's own head |
| `TestAReadoutThatControlRefusesSendsItsFeedersAway` holds a fill | Stricter in that, but no test of the package checks any longer that a refusal leads to the hang-up |
| The quorum's `backUp`, the test of a readout's turns, the count of landmarks, the rig's periodic shapes, and three tests of the stores' proofs and claims | No second reader yet |

## The older scripts of open bugs

The 45 scripts of the open bugs in flags, exports, histograms, movers and control's memory were run once each at `109db003`. Of those, 30 showed their bug, and one passed because its bug is fixed. Seven lacked pyarrow or ROOT. Three passed with no fix aimed at them, for reasons that nobody has traced: `late_stuck_flag_misses_a_freed_run.py`, `restarted_farm_counts_none_of_the_backlog.py` and `woken_mover_announces_replaced_tables.py`. The other four could not make their case, three of them because their histograms are now refused for having over 2 MiB. The scripts of the open bugs in shedding were not run.
