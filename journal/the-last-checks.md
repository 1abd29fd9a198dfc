# The last checks of the fixes since `b2c413b`

## The older fault cases

These 279 scripts show bugs that were fixed before `b2c413b`, or have never failed. The 267 that need four cores or fewer ran once at `d997d7c`, four at a time on six cores, and 260 behaved.

| The other seven | Result |
|---|---|
| `stale-level.yaml`, `parking-raises-prescales.yaml` and `straggler-in-a-full-buffer.yaml` | They missed their limits on residence or dead time. Each passed alone on six cores at `7e17c7fc`. Crowding is the likely cause, but the code had changed too. |
| `many_menus.py`, in two variants | Memory grows, as at `b2c413b` (H8). |
| `try_misses_write.sh` and `stale_stage_time.sh` | They cannot make their case, as at `b2c413b`. |

Five cases that ask for eight cores ran alone on six, at `7e17c7fc`, and four passed. In `stalling_readout.sh`, residence reached 1.4 s and 208 events were spilled. A sixth was interrupted, and the six that need 16 or 32 cores were not run at that size.

## The flaky tests

Each run had four cores and a network namespace, as in CI. The first series, near `d997d7c`, shared its cores with four other sites and with builds. The second, at `db0a0cf0`, ran beside other sites and often shared two of its cores.

| Row | Test | First series | Second series |
|---|---|---|---|
| F1 | `TestARunIsRefusedWithItsBoardProgramsCause/feeds_11_of_its_12_boards` | 10 of 10 | 39 of 39 |
| F2 | `TestTheCrewSeesEachFault/short_farm` | 7 of 10 | 37 of 38 |
| F3 | `TestTheCrewSeesEachFault/slow_readout` | 9 of 10 | 37 of 38 |
| F4 | `TestAFillStartsWithADeadReadoutThatThePolicyMayMask` | 10 of 10 | 38 of 38 |
| F5 | `TestTheCrewSeesEachFault/lagging_counter` | 8 of 9 | 38 of 38 |

One failure of F2 in the first series was [a bug, now fixed](bugs/a-short-farm-got-the-stores-blamed.md). In another, the starved farm stayed short after the fault had ended. In F2's failure in the second series, the farm was rightly named, but `prescaled` was not shown everywhere within 10 s. In each of the other failures, an alarm named a party that the test had not slowed. That party may really have been short of processor time, but we did not show it, so F2 and F3 stay in the known issues.

CI still gives each site's processes 32 threads on three or four cores. That number also sets a local site's workers, so lowering it would lighten the tests' workload.

The README's `fill` passed in a fresh clone of `23fe6d1c`, on two cores. The unlanded work of `fifth-version` (`901cc13`) and `6439d41` is not in the repository, so its bugs were fixed afresh.

## The record against the promises

A tester recorded what feeders, operators, API callers and readers sent and received during kills, pauses, cuts, power cuts and returns with old or empty disks. A checker recomputed every decision. Its excuses for losing two racks were first tightened, and it then caught five planted errors that it had missed.

There were 41 records, with 612 faults, 1,589 confirmed commands and 832,212 events: 8 on `83aa3a72`, 21 on `db0a0cf0` and 12 on `17528e45`. None ran on `f7a9a3cb`, which changes how expiring buckets are treated.

In 35 records every rule held, including those for masks, menus, payloads, holds, tails, freeing and exports. No decision changed into another, and no saved event was altered or repeated.

Three records were flagged for documented behaviour. Three failed, all after two racks lost their disks:

- `blocks` omitted the IDs of a freed block's shares. `d997d7c` does so too.
- With control lost too and the third rack behind, confirmed commands were forgotten, an open run briefly shrank, and a confirmed payload yielded to returning decisions. `d997d7c` also fails that case.
- With control lost too, one successful `events` listing omitted 27 announced events until the disks returned. This was not repeated, and whether it is a regression is unknown.

The records could not check scale, speed, overload prescales, clock steps, wrong counters, the sandbox, ROOT files, upgrades, security, installation or the control room.

## A later search for chance in the tests

The planner's tests that pass narrowly do not pass by chance. Two runs with `-short` executed every block of the planner, the dispatcher and the site's model equally often. Only the host's code for real sockets differed. Their draws are seeded, and none of the loops over maps that we read depends on the order. So such a test fails only after a change of the code.

Twelve of the crew's cases ran once each on crowded cores. The nearest to their 10 s were `short farm` and `stalled stage two` at 7.0 s, `pause leader` at 6.4 s and `prescales` at 5.6 s.
Eight unit tests with short limits on real time or unseeded draws passed 10 to 30 times each on crowded cores, under the race detector.
