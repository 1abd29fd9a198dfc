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
