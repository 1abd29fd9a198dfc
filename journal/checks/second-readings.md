# Second readings of changed tests and rules

A reader who wrote none of these changes asked of each whether the test is as strict as before. The first part covers `ed613656` to `52283076`. "By reading" means that nothing was run for that verdict.

## A cut that was lengthened after a failure

In `d3bb4300`, seed 98 of the script `a-late-mask-ignores-kept-slices` failed. Its author lengthened the script's cut from 3 s to 12 s, and said that the seed played [a stated limit](../bugs/a-late-result-flipped-a-change-back.md#the-limit).

**The author was right about the seed, but the change made the test weaker, and the lost case is now back.**

- With the cut of 3 s, seed 98 fails again at `d3bb4300`. On `29282194`, 400 seeds of each script pass with that cut, since the schedules have shifted.
- In that seed the dispatcher builds IDs 41 to 44 without a mask that was ordered from ID 37, and dies. The readouts learn of the mask, fail to save anything, and restart. The successor begins the mask at 37, and the dead builder's parcel arrives 0.6 s later and wins.
- No rule can cure that. A restarted readout with no record of the mask cannot tell whether its earlier process heard of it in time or late. If it assumed late, it would flip the mask in the other case.
- The dispatcher never announced a place in that seed, so the manual's words, "restarted before saving it", did not quite cover it. They now speak of what the readout knew of the change. The simulation's excuse for drawn schedules does not cover the seed either, so it is stricter than the manual, and stays so.
- The longer cut keeps the parcel from ever arriving, so nothing checked that the limit costs no event. `TestAParcelThatArrivesAfterALateChangeIsForgottenCostsNoEvent` now plays both scripts with the cut of 3 s. It allows the flip and nothing else: no event may be lost, the run's record must give each event's mask, and the change must not flip after it has begun on record. Seed 98 passes those rules at `d3bb4300`. The scripts with the longer cut allow no flip at all.

## The others

| Change | Verdict | Evidence |
|---|---|---|
| The limit on late changes in the manual | Stands | The argument above. A successor could only wait for disks or nodes that may never answer. The events are decided, and their decisions record their mask and menu |
| Summaries in quarantine, in the checker | As strict for the new behaviour | It lists such summaries, and checks their hashes against what was sent. It demands a summary exactly if a whole event would have been summarised, and has three new planted errors. Under prescales it lets quarantine keep more than that, which loses nothing. By reading |
| The same, in the simulation | Stricter | It demands the streams' summaries, and a kept board unless that is masked or missing. By reading |
| The same, in the audit | As strict | An event that was cut down can no longer be judged again from its record, and the test subtracts exactly those. A new rule finds an event that was cut down though its lines keep it whole. The audit does not find the reverse, which loses nothing. By reading |
| The simulation accepts packed parcels | As strict | A store's bytes must still equal one of the two encodings of the very parcel that was built. Both come from the product's encoder, as the one did before. By reading |
| The plan's tests of repair set `PackingSaves` to 0 | As strict | Every wanted figure is unchanged, and no saving is the harder case for their bounds. A new test pins the figures with packing. By reading |
| Three tests of histograms | As strict | The pinned bytes gained exactly the field `eligible`, in a format that was never released. The test of budgets wants no entries and an exact number of eligible events. The rig's shorter rest affects only pacing, and `TestAFailingAlgorithmCostsOtherHistogramsNoEvent` runs with the real rest. By reading |
| Three tests of readers, for `lumi --from` | Stricter | Each still compares the whole output, and now also demands the exact notice of the flags' age. By reading |
| `checker.defers` in the simulation | Stricter | It asked for one readout that gave up on its feeders, and now asks for all that have a say. By reading |
| The planted bug "a menu changes in an open block" is paired with a second | Sound | The announcement of a late menu is a second guard against the same error. It has its own planted bug and script, and other bugs are paired in this way. By reading |
| The record's judge compares `lumi` with rows that keep their flags | Right | `bad_boards` is a documented flaw. That judge was not kept, so the rule was written again for the last record |
| The record's judge wants no histograms of a run at site version 2, or one that has only just begun | Right | The manual needs site version 3, and gives counts 2 s to arrive. By reading the manual, since that judge was not kept |
| Hung and limping nodes left the known issues | Justified | The open bug's test became `TestNodesThatLimpInStageOneKeepResidenceUnderASecond`, with the same site, faults and limit, and it passes. The three real fills that are cited ran only the first 30 s of the scenario that had failed. That includes hangs and 10 s of limping. The general line on residence stays |

## Changes after `52283076`

| Change | Verdict |
|---|---|
| `7f73758f` deletes the test of control nodes from before site versions | Sound. The code that it tested is gone, and the case that remains now runs against real members |
| `dd7ba9fc` moves the check of replies into a program | As strict. The checks are the same, and the test demands that the program succeeds |
| `36847ddd` lets an audit under beam fail as unfinished | The old rule was wrong, since the manual promises just that. The excuse needs a fault of the very store that is named, and the settled audit has none. "Not in two racks" is excused by any earlier fault that destroyed copies, as the rule `audit` already had it |
| `d5b77aec` moves the declared histograms into the ledger | As strict. The assertion that left the book's test is in control's, which also counts the history's lines. One record fewer is the record that moved |
| `15ae4756` needs `--usual` to make a change usual | Stricter. An expected failure became a plain test, and a new test shows that a plain acknowledgement changes nothing |
| The contents alarm cannot tell two cases from the luminosity | The argument holds, and both are now limits. The watcher sees only counts. In one case they are those of a failing crate, which it must name, and in the other those of a board with only noise, which another test forbids it to name. Only a new input, such as the accelerator's luminosity, could separate them. The two tests are unchanged but for their mark |
| `eef2721c` corrects the production fill's reader on summaries in quarantine | Right, and stricter. The manual counts those in no stream, and the reader now demands each in the quarantine's lists |
| `5d268341` has the rig ask at each step whether a readout may end unfed | As strict. The rig now does what the feed does, and the test asserts that the run ends or not, where it had asserted one call's answer |
| `68c281cc` and `f91d18f7` end four open bugs of returning feeders | Stricter. The test that went asserted the limit of 30 s, which was the bug, and its successor demands whole events after minutes. The case of a full memory now has four cases. One bug ended by a rule and not by a wait: dead time from while a feeder was there never awaits feeders, which is sound, since that feeder could already send again |
| `36fb4115` lets the simulated operator force the stop of an ended fill | Sound. It needs boards that stay off, no fault in force and the alarm, and it is the manual's remedy. The script that relied on the old limit is unchanged, and still catches its planted bug |
| `0e753960` closes the open bug of 1% of packets lost on older kernels | Stricter than what was asserted, since nothing may be shed. But its limit of 900 ms is looser than the open bug's target of 800 ms, which its author saw 5 seeds of 40 miss by up to 42 ms. The shedding is fixed, and that target is not met |
| `504c5bc7` plays 120 seeds of a script in place of 40 | As strict. The first 40 are among them, and only the demand that some seed reaches the case had failed. Its planted bug is caught |
| `40288e28` marks every 8,192 events | As strict. The range follows the new constant, and is narrower |
| `bc4799ba`, `d779b3ff` | No assertion was removed or loosened |
| `10d04537` and `6444237d` replace the model's machine that stutters at random by a fixed pattern | **The workload was changed after a seed had failed.** The fixed pattern is harsher, but it is one pattern. The random case is back beside it, with its old limits. It passes 24 seeds of 24 on `f16926dc`, with nothing shed and 1,131 ms at worst |
| `57ac746d`, `82bc5e8b` | No assertion changed |
| `bcf138e7` expects a notice from `blocks --from` | Stricter. The notice is demanded exactly, and the rest is compared as before |
| `9dda5a87` plays a tenth of the seeds of three new tests under the race detector | Acceptable, as for the other schedules. The plain pass keeps every seed, and no seed had failed |
| The plan for one machine is fitted to new fills | The tolerances are the same, and the wanted figures are those of [the new fills](../planning-one-machine.md). The constants were fitted to the same fills, so the test pins the fit and predicts nothing. By reading |
