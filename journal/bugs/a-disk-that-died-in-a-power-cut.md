# A disk that died in a power cut always waited for a person

**Found by** the author of [the write-off rule](../going-on-with-dead-hardware.md), who listed it as a limit.

**Cause.** Every other store has restarted, and may have an old disk. So the sweep waited for the dead store, as the possible holder of a last copy. It did so even when every ID from before the cut had a winner.

**Fix.** The sweep does not wait for a silent store once every ID that it can have been sent is claimed (`tookNothingUnclaimed`). The usual write-off follows. That covers a cut of the stores alone, and feeders that send everything again.

**Test.** `TestADiskThatDiesInAPowerCutIsWrittenOffUnlessItMayHaveALastCopy`.

**Cost.** None.

**What no fix can cover.** Suppose that no running store offers some ID from before the cut. In one history it died in the readouts' memory. In another it was written to the dead store and to one that has come back with an old disk, and the readouts had not yet recorded that. All running disks are the same in both. In the second, a write-off gives up a last copy and the all-clear is false. Control must never do either by itself, so it waits in both, and `store_awaited` names the store.

## When the beam ended with the cut

**Found by** the reviewer of that proof, who showed that it does not cover a fill in which no ID is missing.

**Fix.** If every ID up to the readouts' end has a winner, the store is awaited only for `write_off_after`, and is then written off as usual. If it returns with later IDs, those get a late run.

**Tests.** `TestADiskThatDiesInAPowerCutIsWrittenOffThoughNoBeamFollows`, and its opposite `TestAnEndedFillWaitsForADeadDiskThatMayHaveALastCopy`.

**Cost.** The all-clear is false if the readouts have forgotten their last IDs, and one of those was written only to the dead store and to one that has come back with an old disk. Nothing is deleted on that ground.

## What failed: ending in doubt

The reviewer also proposed to end the fill with the missing IDs as dead time in doubt, which a late result would fill. I built that, and it passed its own tests and 300 schedules. Seed 484 of the simulation then showed an event as dead time while its released result lay on a store that was merely switched off. Kestrel promises that an outage costs time and never an answer, so I took it out again. While an ID is missing, the store waits for a person (`TestADiskThatDiesInAPowerCutIsWrittenOff`, which is expected to fail).
