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

The reviewer also proposed to end the fill with the missing IDs as dead time in doubt, which a late result would fill. I built that, and it passed its own tests and 300 schedules. Seed 484 of the simulation then showed an event as dead time while its released result lay on a store that was merely switched off. Kestrel promises that an outage costs time and never an answer, so I took it out again. While an ID is missing, the store waits for a person.

## Why the wait is a limit

The README listed two waits under H5: this one, and [that of a recovery beside an empty store](../a-disk-has-an-identity.md#the-wait-that-stays). Each has two histories that no running node can tell apart. In one of them the silent store has the last copy, of a result here and of the ledger's commits there. A rule that writes the store off in the harmless history does so in the other too, and control never gives up a last copy by itself. More evidence would not help here. A readout can record that it has released an ID only after the stores have confirmed it, unless each release waits for a sync of the readout's disk, and that disk can come back old as well.

What could still be a bug is work that waits although it does not depend on the store. These are the things that wait:

| What waits | Why it depends on the store |
|---|---|
| The blocks with missing IDs, and so their run | Closing them as dead time gave a wrong answer, as the section above shows |
| The all-clear | It says that every released event is on two racks, which is false in the second history |
| Control's write-off of further dead stores | It needs the all-clear, since such a store may be the other half of a pair |

The next fill starts, ends and completes meanwhile (`TestTheNextFillDoesNotWaitForADeadDiskThatMayHaveALastCopy`). So the line has moved to the limits, with no change to the code. `TestLimitADiskThatMayHaveALastCopyWaitsForAPerson` shows the wait.
