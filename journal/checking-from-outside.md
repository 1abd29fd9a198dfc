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

## What is left

Three passes of 123 checks, twenty at a time on 32 cores, passed 121 (`9fcb7a4`), 119 (`cdc1e30`) and 120 (`6c75d09`). No saved or released event was lost, and every loss was counted.
The causes below are read from logs, and not confirmed. A seed fixes the faults but not their timing.

| Seeds; drill and way | What happened | Likely cause |
|---|---|---|
| 61048080; `stale-all-clear`, `v1` | Four blocks had an older menu than the block before | A second dispatcher with old orders, which is legal; the check may be too strict |

A mask that is ordered while the mirrors have stalled for 3 s can still be forgotten, if control's disks are then lost.
