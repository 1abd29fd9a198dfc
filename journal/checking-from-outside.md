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

On two dozen virtual machines at `79ca285`, with real losses of power, partitions and destroyed nodes, every promise held.

## What is left

Three passes of 123 checks, twenty at a time on 32 cores, passed 121 (`9fcb7a4`), 119 (`cdc1e30`) and 120 (`6c75d09`). No saved or released event was lost, and every loss was counted.
The causes below are read from logs, and not confirmed. A seed fixes the faults but not their timing.

| Seeds; drill and way | What happened | Likely cause |
|---|---|---|
| 61048043, 62080043; `reconnect`, `lanes` | 232 and 148 events were incomplete, though their fragments had been sent | A readout waits half its buffer for a lane, even when waiting on would lose nothing |
| 60665027, 62080028; `short-farm`, `lanes` and `v1` | 268 and 41 events were incomplete | They overflowed one readout with the ladder used up, and were not named as dead time |
| 62080054; `wipe`, `tcp` | A feeder was told that a packet had taken over 1 s | The readout was itself paused, for 1.45 s, and its own deadline passed |
| 61048080; `stale-all-clear`, `v1` | Four blocks had an older menu than the block before | A second dispatcher with old orders, which is legal; the check may be too strict |

A mask that is ordered while the mirrors have stalled for 3 s can still be forgotten, if control's disks are then lost.
