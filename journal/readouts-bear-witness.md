# Letting readouts bear witness against old disks

## The problem

If stores in two racks come back from snapshots after a power cut, they can hide whole results of which the ledger has not heard. An event may then be built again from fewer boards,
and that decision stands. [An earlier proof](bugs/old-disks-in-two-racks.md) said that no fix is possible, because every disk has the same bytes whether or not the whole result ever existed.

That is true only if the readouts' disks do not record it. They did record it, but only every 0.5 s. A restarted readout that remembers a result refuses to send the event, so no lesser verdict is made.
The fault lay in the last half second: a feeder had been told that it could drop those events, and the readout had forgotten why.

## The experiment

Three readouts took 600 events/s from TCP feeders. Two feeders kept everything, and the third dropped what it was told had a result. Control was killed, and 2.0 to 2.4 s later every other node.
The stores' new files were removed, the run was finished, and the files were put back. Each design ran five times, once at each delay.

For the cost, 8 readouts took 2,000 events/s for 10 s on three cores, with all nodes on one virtual disk, three times each. A slow disk was a pause before each sync of the journal, and ran once.

| Design | Events that ended `incomplete` | Residence, median and worst | The same, with syncs of 0.1 s | With syncs of 1 s | Readouts' processor time |
|---|---|---|---|---|---|
| As it was | 130, 214, 248, 16, 97 | 40–42 ms, 71–78 ms | not run | not run | 3.4–3.8 s |
| A: sync the journal before freeing memory | 0 in all five | 44–46 ms, 86–121 ms | 193 ms, 267 ms | 1,147 ms, and 94% of events spilled | 4.8–5.8 s |
| B: free memory at once, and tell feeders only what is synced | 0 in all five | not run | 38 ms, 68 ms | 42 ms, 75 ms | 2.8–3.5 s, with the slow disks |

Design A is commit `8df4fa1`. I expected it to cover more than B, but in a power cut it does not. The readout's memory is lost whether or not it had been freed, so only what the feeder has dropped matters.
A also turns a slow disk into spilling, onto that same disk, and a hung disk into dead time.

## The choice

B is built (`readout/buffer/witness.go`). Its price is that a feeder keeps its events for longer. With the journal's period of 0.5 s, the feeders in the experiment were told up to 270 events, or 0.45 s, less than before.
So a readout with a TCP feeder now writes its journal with each status, ten times a second. That left a lag of 17 to 72 events, and again no `incomplete` event in five runs.

If a write fails, or takes longer than 0.25 s, the readout tells its feeders anyway. A sick disk then costs the witness, and never the beam. [A later fix](bugs/a-sick-readout-gave-up-its-witness.md) leaves the other readouts time to bear witness instead.

## What no witness can cover

The proof still holds wherever no disk that is in use has the record. These cases need old disks in two racks, and also one of the following:

- The readout whose feeder dropped the events has lost its disk too, has an old or hung one, or is absent, and no other readout has recorded the result.
- No readout had recorded the result yet, and only some boards' fragments survive, for example in one readout's spill.

The lesser verdict then stands, since it may have been shown. The whole result is [kept, repaired, and can be exported](kept-results.md), and its block says so.
