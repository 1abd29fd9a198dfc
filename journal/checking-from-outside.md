# Checking the promises from outside

## The problem

The simulation models boards, sockets and disks, so it cannot find a bug in them. The [checker](../checker/README.md) feeds real processes and records what comes back.
It was written from the design and the docs alone, and shares no code with the product.

## What it found

| Fault | Fix |
|---|---|
| A ring's driver that reconnected lost a packet, in 11 of 17 directed runs | One connection reads a ring at a time |
| Readouts that ended at different marks left a block `destroyed`, or a run that never ended | Those IDs are dead time, and no run ends before a boundary that one readout marked |
| A mask was obeyed before it was mirrored, so a recovery forgot it | Orders wait for the mirrors |
| A readout away for 8 s cost 13.6 s of beam | Spilled events wait while the spill has room |
| `scrub` gave its all-clear half a second before a filed archive's damage was on record | It waits for the unfiling |
| A lane that was 1 s late cost 232 and 148 events, with memory 2% full (`reconnect`, `lanes`; 61048043, 62080043) | It is [waited for while that loses nothing](late-lanes-and-overflow.md) |
| 268 and 41 events overflowed one readout during a change of run, and were incomplete (`short-farm`; 60665027, 62080028) | The readout gives them up, as [dead time](late-lanes-and-overflow.md#overflow) |
| A lane that had skipped ahead held up the inbox, and up to 879 events of the other's backlog overflowed | Its packets make way |
| A readout that was paused for 1.45 s refused its feeder for being slow (`wipe`, `tcp`; 62080054) | Limits on feeders count only the readout's own ticks |

On two dozen virtual machines at `79ca285`, with real losses of power, partitions and destroyed nodes, every promise held.

## The passes before the third release

Each has 123 checks, twenty at a time on 32 cores. A seed fixes the faults but not their timing. No pass lost a saved or released event.

| Commit | Passed | What failed |
|---|---|---|
| `9fcb7a4`, `cdc1e30`, `6c75d09` | 121, 119, 120 | [A late lane, an overflow that ended `incomplete`, and a paused readout's deadline](late-lanes-and-overflow.md). Once an old menu came back, which two dispatchers may do; the check now allows that, and demands that none begins early |
| `7aada70` | 114 | A fix of the hour before gave no decision to [events that were fed past a stop](late-lanes-and-overflow.md#a-readout-that-is-fed-past-the-stop) |
| `dadac4e` | 122 | Not fixed until [runs became labels](fills-and-runs.md) (71317026; `short-farm`, `tcp`). A readout was cut off and skipped across a `run next`, and took two more blocks of the old run, which had ended without it. Those 1,000 IDs have no decision. To wait for it would hold up the next run, and to extend a finished run would undo its completion |

Between them, cases written for operators' commands with racks away found five faults, all in code of the same day or in the upgrade:

| Fault | Fix |
|---|---|
| A new site with a rack away could not start by the advice that it gave | `run start --partial` begins it |
| That then took a used site for a new one, and shut its intact stores out in silence | It is refused if a readout knows of a run, and `store_foreign` names such a store |
| An upgraded site waited for stores that the last release had retired | They are excused |
| `run stop` on a finished run waited for a second rack | It answers at once |
| `run next` while a readout restarted made generated events `incomplete` | Such a run ends at its stop |

The check that no menu begins early at once found [one that did](succession.md#orders-that-began-in-the-past). No machines could be had to repeat the drill with real losses of power.

## Taking the excuses out

Runs became labels, masks got fixed stamps, farm nodes began to dispatch, and the scheduler was replaced. The list of promises was then made afresh, and the judge was read for what it still excused.

| It excused | It now demands |
|---|---|
| An old menu that came back after a readout had been away. It looked only at a block's first decision | Every decision is in order, and a confirmed switch holds within 2 s and a block. Only a `menu late` entry in the history excuses anything |
| A mask that began late, which it only counted | Every event has the mask that the run records for its ID |
| Incomplete events while a dead readout was masked | None, since the mask reaches back |
| IDs that an absent readout took past the stop | Every ID of a whole block that any readout marked is in some run |
| Any dead time in an overloaded check, and overflow on readouts that no fault had hit | Losses end 10 s after the last fault, and such overflow is dead time |
| A missing alarm, if control was hit at any time in the check | An alarm within 10 s, unless control was hit meanwhile |
| Any outcome of a command that failed, since failures were not recorded | A command that was plainly refused has not acted |

The blanket excuse for overload had hidden a check in which all 6,004 events were dead time.

Two drills no longer did what they said. `succession` hit readouts, which now seldom dispatch, so it asks `status` for the dispatcher.
`short-farm` sized the farm for full blocks, though two in nine are nearly empty, so the farm was 15% short and not a third. Parking absorbs even a third in a roomy buffer, so the drill `recovery` also has a small one.

### What that found

| Fault | How often |
|---|---|
| With IDs above 2^53, the dispatcher gave up nearly the whole beam on an idle site. It converted the newest ID to a float and back, and a subtraction wrapped | In about a sixth of all checks: half of those that draw a large first ID |
| After an outage of a few seconds the dispatcher built in two steps, and sometimes prescaled, with the farm idle and the spill empty. The judge had ignored events that were partly built | 10 of 126 checks. Seed 90510 with `--cuts --steps 4`, which only kills and restarts every node, gave it twice of twice |
| A mask was placed up to 73 events before its command, when the beam came back from an empty block while reports lagged. Control then took the highest rate of the last 5 s, which left a case of 10 events (90205, 90506) | 2 of about 100 checks |
| A repeated `run stop --json` did not say "Nothing to do" | Always |

All four were fixed by `b487082`, where six seeds that had shown the second or third passed. A mask now carries the time of its command, and begins no earlier.

Of 30 new seeds there, 24 passed, at a load average of 250 to 580 on 32 cores. Four of the failures were shedding or dead time, which a starved site may really need. The other two needed more of an explanation,
though each passed when it was taken again:

| Seed | What happened | Cause |
|---|---|---|
| 91004 | While the farm was short, 178 events were `incomplete` and not dead time. They lacked a readout that was fed over TCP, and that no fault had hit | That readout's process stood still, and was skipped as promised |
| 91005 | One readout ended a boundary after the others, with no fault near. The stop thus made 500 events `incomplete` | It heard of the stop late. Readouts now [hold before they stop](dispatch-hosts.md#holding-before-the-stop) |

In 91004 the readout was also the dispatcher. Its feeder had no status from 53.50 s to 55.03 s by the clock, while another readout's came until 54.57 s. A farm node had taken over by 54.20 s, and skipped it at 54.92 s.
The readout noticed the takeover only at 55.02 s. So it was away for about 1.5 s, against a promise of 1 s, and every spill had been full since 40.9 s. Waiting was losing events, so the dispatcher was right to go on without it.
The checker excuses that for a pause that it makes itself, and cannot see one that the machine makes.

The same readout's marks lagged by 4 to 8 s. We suspected that a full spill holds a TCP feeder back until its readout looks stuck. But in a repeat with a full spill and 3,160 events of dead time, they lagged by 0.09 s at most.

### Wrong guesses

- The first pass ran 15 checks at once on a disk that other programs were using, at a load average of 420. All 15 failed, and commands took 20 s. With the nodes' folders in memory, commands were quick again.
  Freeing refuses a destination in memory, which is why `--tapes` exists.
- `recovery` lost over 60% of its events three times of three at a load average of 200 to 300, and went on losing after the farm was back. Two of those seeds passed at a load average of 60, with no dead time from overload.
  The farm had really been starved, so `no-trace` and `proportion` say something only on a machine with processor to spare.
- A repeated command was at first required to say "Nothing to do" always. One that waits 2 s calls control again, and cannot know that its first call did nothing. That case, and a fault of control or stores, are now allowed.
- A late run was at first required to have every block that its readout had marked. One lacked its last block, which was empty (90702). The promise is about IDs, so the check now is too.
