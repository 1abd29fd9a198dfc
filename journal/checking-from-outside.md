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

## The last passes

Each has 123 checks, twenty at a time on 32 cores. A seed fixes the faults but not their timing. No pass lost a saved or released event.

| Commit | Passed | What failed |
|---|---|---|
| `9fcb7a4`, `cdc1e30`, `6c75d09` | 121, 119, 120 | [A late lane, an overflow that ended `incomplete`, and a paused readout's deadline](late-lanes-and-overflow.md). Once an old menu came back, which two dispatchers may do; the check now allows that, and demands that none begins early |
| `7aada70` | 114 | A fix of the hour before gave no decision to [events that were fed past a stop](late-lanes-and-overflow.md#a-readout-that-is-fed-past-the-stop) |
| `dadac4e` | 122 | **Not fixed** (71317026; `short-farm`, `tcp`). A readout was cut off and skipped across a `run next`, and took two more blocks of the old run, which had ended without it. Those 1,000 IDs have no decision. To wait for it would hold up the next run, and to extend a finished run would undo its completion |

Between them, cases written for operators' commands with racks away found five faults, all in code of the same day or in the upgrade:

| Fault | Fix |
|---|---|
| A new site with a rack away could not start by the advice that it gave | `run start --partial` begins it |
| That then took a used site for a new one, and shut its intact stores out in silence | It is refused if a readout knows of a run, and `store_foreign` names such a store |
| An upgraded site waited for stores that the last release had retired | They are excused |
| `run stop` on a finished run waited for a second rack | It answers at once |
| `run next` while a readout restarted made generated events `incomplete` | Such a run ends at its stop |

The check that no menu begins early at once found [one that did](succession.md#orders-that-began-in-the-past). No machines could be had to repeat the drill with real losses of power.
