# Review of changed tests

A fault test keeps its limits, timing, workload and seed, and a wrong one is replaced by one as strict. A model that wrote none of the changes checked those from `3e716cd` to `e1becc8`.
Verdicts come from reading, unless they name a run.

## The simulation

| Change | Verdict |
|---|---|
| `9ab6627`: after a second rack's loss, a released incomplete event may end as dead time | **Weaker.** That rack is wiped after an all-clear, so it excuses a [bug](bugs/results-on-two-lost-stores.md). Without it, seeds 1 to 6,400 and all scripts passed at `688e5fd`. It has been taken out, and the bug is a known issue |
| `cc62a7d`: a switch to the menu in force is no change of schedule | Right, but nothing checked that the schedule stayed. Now that is checked |
| `f8e7061`, `426d770`: the plant of a lost board moved, and got a script | Needed, since its line is gone. The script catches it at seed 1. Drawn schedules had to catch the old plant, and did not catch this one in a run of 150 s |
| `1bbb160`: the plant of a short end takes away both guards | Needed, since each hides the other's loss. Caught at seed 1. No plant tests one guard alone |
| `9d69b23`: the plant of a backup's excuse follows its line | As strict. Caught at seed 1 |
| `e1becc8`: a new script for a guessed setting | Stricter. The old one still passed, but missed its plant on all 40 seeds. The new one catches it at seed 1 |
| `9ed348d`: the plant of dead time that beats a result follows its line | As strict |

## Unit tests

| Change | Verdict |
|---|---|
| `f7a2676`: IDs that only a masked readout has were dead time, and are now no events | **Weaker, with the product.** In the old test's case the readout takes 30 IDs past the end, which get no decision and no late run. The first promise covers them |
| `f7a2676`: a stop with marks that stand still | Stricter. The old test demanded a stop in the past |
| `236d323`: notices only for feeders that ask | **Was void:** it passed with the fix taken out, and had no such feeder of version 2. Both are mended |
| `2798e39`: failing algorithms, on three nodes | Had stopped checking when a slow one is named. Restored. A hang is confirmed after 2 s and not 1 s, which a second witness needs |
| `2798e39`: a hanging algorithm's fingerprint | As strict. The old test demanded the constant, which was the bug |
| `5b0028d`: two tests of menus that no builder can run | They demanded the reaching back. One had lost its check that the run ends. Restored |
| `757858e`: tallies and line rates | As strict: exact counts, and the same 300 s with the same verdicts |
| `9d69b23`: a recovery gets its second silent rack back | Needed, since [recovery now waits for it](bugs/an-old-mirror-excuses-silent-stores.md). It gains an assertion |
| `9ed348d`: two tests of results that return | They asserted the bugs. `doubt_test.go` has their old cases with the right outcome |
| `f2f2ffd`: an overlapping block is fitted, not refused | As strict: the exact range is checked, and so is a refusal |
| `afdc44b`: every sheet that lacks a board is provisional | As strict |
| `08a44a1`: a restarted readout serves what one ring has | As exact. It rests on `afdc44b` |
| `5190185`, `26dd290`: the database is held still while it is damaged or read | As strict. They remove races in the test |
| `b06dcf1`, `2f083d9`: a stepped clock is set after five readings, not two | Follows the rule, in a test of the same series. A test of held-up reports came with it |
| `40dbf60`: a lost run's archive | Stricter: it stages a real recovery |
| The other changes to rigs, tables and signatures | No assertion is lost |

## Real-time tests, from `6bf5b62` to `3e716cd`

| Change | Verdict |
|---|---|
| [Fewer sites at once](sites-at-once.md), and four threads for each of the checker's processes | These change no limit, seed or workload. The tests meet less chance contention, which was no planned fault |
| CI keeps the sites of `cmd/kestrel` and the checker in memory | The assertions are the same, but **no fault test with a whole site syncs a real disk in CI**. `.ci/same-bits` does, with no fault and a buffer of 30 s. So do the packages' tests, and transfers to `/var/tmp` |

## Later changes

Two testers who wrote none of them read the tests that changed from `e1becc8` to `29281da`. All others are as strict or stricter.

| Change | Verdict |
|---|---|
| `TestOneUserIsRevokedWhileTheSiteRuns` no longer demands that a store which starts without control serves a good user | Weaker in that point, with the product: such a store cannot know who is revoked |
| The simulation lets dead time past a stop yield to a verdict that is stored later | It replaces a wider excuse, and is still one. The bug is a known issue |
| The simulation excused needless doubt after a blank store's restart | Weaker. Taken out |
| Two stops are excused by a cut towards a readout, and no longer by trouble in the farm | Stricter on the whole |
| Five tests of the ledger were overwritten by a new one | Put back |

## From `de11cf0` to `0526de0`

A model that wrote none of these changes read them, and ran unit tests and the simulation. No seed, time limit or workload of a fault test was changed. Three former expected failures pass only with an easier case: the first three rows.
Seven scripts left `faults/open.txt` with their text unchanged. They need real sites, and this review did not run them.

| Change | Verdict |
|---|---|
| `aebd129`: old disks that return with a hidden result also lose their mirrors | **Weaker.** With the case as it was, two tests fail, and the released result is deleted. It is taken for a late attempt if it is put back within a minute of its dead time. That is since fixed, and the tests have the case as it was |
| A line that dies while the farm parks: stage two now judges a tenth of the events | **An easier case**, with exact assertions. While stage two judges none, `line_dead` is still blind, as the docs say |
| A deep backlog's lost copy: the disks now have room beside the buffer | Stricter for such disks. With no room the segment stays on one copy until stage two has judged it, which a second test asserts |
| `TestAnAlgorithmThatOnlyPanicsNeedsASecondNodesWord` is gone | It demanded the old rule, but **a check went with it**: the package passed when one confirmed panic confirmed all. Restored as `TestASecondNodesWordOnOnePanicDoesNotConfirmTheOthers`, which fails then |
| Held-up reports now outrank the leader's clock | **Lost the other path**, of readings that are only nearer to the marks. Both are now tried, on a first and an elected leader. The test fails if such readings need not be steady |
| `65e0e4e`: the simulation lets no dead time past a stop yield | Stricter, except that the remaining excuse covered any verdict, where it had covered only dead time. Narrowed again; the default schedules and scripts pass |
| `65e0e4e`: the plant of a forgotten mask has a new script, and the old script a new plant | As strict. They are caught at seeds 1 and 22 |
| The simulated operator waits for the leader's clock, and heartbeats name ended fills | Both follow the product |
| A result under a later mask is kept: an old disk in place of a wiped one | The old test asserted the bug. Its case is back with the right outcome, in `TestAResultBeatsALaterMaskIfAWipedDiskHasCastDoubt`, which fails without the fix |
| A whole result that returns: masked verdicts too, and deferred ones count | Stricter, and fails without the fix. It now also demands that the verdicts which stay deferred count after `block close` |
| A stop after a step of the clock: the dating is marked as new | Needed, and is what a takeover does. The same steps and blocks are demanded. It fails without the fix |
| The dispatcher's rig holds the spill in calls, and waits twice for a late readout | Follows the product. Every older test also passes on the old rig. The host's tests pass if its calls never carry the hold, so that line has no test there |
| A vanished record is of format 3; an earlier founding's disk has an era | Needed: these are what an earlier release leaves. Both gain cases |
| An oversized key in place of an oversized value; a large commit over plain HTTP | Needed, since a value may now have any size. The commit is as large as before, but the client's time limit is not tested with it |
| The ledger's readouts say by default that a fill has ended | Follows the product. `pastend_test.go` has the silent case |
| The other moved tests, rigs, tables and signatures | No assertion is lost |

| Change in the docs | Verdict |
|---|---|
| A readout behind a firewall that rejects can miss a stop | **A new exception** to the promises on stops. It is an [open bug](bugs/a-rejected-readout-misses-the-stop.md), and no fix |
| A delay of over 0.3 s with a short farm can cause dead time; so can a readout below a sixth of the beam, where it was one that lost "nearly all" of its processor | **Weaker** than the two rules of overload were. Both were broken before, and both are open bugs |
| A verdict that lacks boards "counts once the stores are back, or after `block close`" | **Says more than holds.** It counts by itself only if the stores were written off. After disks that were unmounted or rolled back return, it stays dead time until `block close` |
| A step of the clocks, and a late mask, when the dispatcher and all readouts restart | Narrower exceptions than before, and still exceptions |
| A ring may spill from 42% of `readout_buffer`; a masked feeder is waited for only while that loses nothing; a panic waits for a second node; repair may exceed `buffer_bytes` | Each changes a stated time or bound, as a fix's cost. None allows a loss |

The planted bug "an all-clear ignores what is unclaimed" was no longer caught, since a later fix makes the all-clear wait for the sweep in a second check. It now takes out both, which gives the code that it gave before. Its script and seeds are unchanged.

The tests that later fixes changed are judged by the testers of those fixes. Their reports are the READMEs in `faults/found` (in commit `f2fe9f4`): `fixes7` for the stores, `fixes8` for the ledger and the simulation, and `fixes9` for feeders, menus and readers.
The simulation's checker (`yielding.go`) lets two open bugs pass, in which a damaged block opens again. It was narrowed after that review, and nobody else has checked it since.
