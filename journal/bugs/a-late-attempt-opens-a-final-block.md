# A late attempt opened a block that was shown as final

The fix below has since been replaced by [a simpler rule](../dead-time-yields.md).

A builder hung with whole events through a power cut, and they became dead time. It wrote them while control was down, and the stores restarted before they had offered them. The damaged block then changed, although no disk had lost anything.
A builder that held events from past the readouts' end did the same with no restart.

**Found by** the tester of the ledger's fixes (`late_attempt_reopens_a_final_block.py`), and the second form by the simulation.

**Cause.** Dead time in a [shaken](old-disks-in-two-racks.md) block yields to whatever a store starts with, and nothing on the disk told a late attempt from a result that was put back.
[Past the readouts' end](a-block-past-the-stop-opens-again.md), IDs with no result were left open to any segment, for the sake of a readout that might return.

**Fix.** Before such dead time counts, the ledger begins an *epoch*, and every store finishes a round in it. A store keeps the epoch on disk, and writes it into the header of a buffer segment when the first byte comes. Salvage and repair carry it over.
A released result was written before its events were reported dead, so a segment of that epoch or a later one is a late attempt, and wins none of them. It is still kept if a store started with it, since a recovery can set the epoch back.

IDs past the readouts' end become ordinary dead time once every readout, even a masked or absent one, has said that it holds nothing of the fill (`closeGaps`). Their block is then final, and can be freed.

**Tests.** `epoch_test.go` in the ledger and in the store, `pastend_test.go`, and the simulation's `a-late-attempt-at-a-start-opens-a-final-block.txt`. The simulation no longer lets any final block open again.

Tests that changed:

- `TestABlockThatALateAttemptOpensAgainWasNeverCalledFinal` demanded the second form. It, `TestIDsPastTheReadoutsEndAreDeadTimeAndNotDestroyed`, `TestAResultForAGapBetweenClaimsIsDecidedWhateverBlockItsSheetHas` and the script `what-was-never-judged-is-called-destroyed.txt` now have a readout that is away, and assert what they did.
- The simulation lets two copies of a segment differ in the epoch.
- It called dead time past the end a loss if any attempt was on two racks by the time that a reader looked. In seed 2200006590 that attempt came after the stores' last round, and no readout had released it. The dead time is now a loss if the event was released, or was on two racks before the run's end was reported.

**Cost.** Once a site has had dead time in a shaken block, its buffer segments are of version 3. An earlier release can read them, but not verify or salvage them. Each new epoch costs a store one sync of its folder.
A late attempt past the readouts' end is thrown away, like any other. One that a store started with keeps its room in the buffer.

**What remains.** If a run finishes without a word from a masked or absent readout, its gaps past the end stay open for that readout's events, and a builder's can fill them too. The API marks such a block `reopenable`, and `transfer --free` leaves it alone.
Dead time that an earlier release recorded has no epoch, and yields as before. So does any to a store that lost its disk, and took the late attempt before control could tell it the epoch.

**What was weighed.**

- The mirror's commit as the stamp leaves a window between a store's round and the commit's arrival.
- A stamp at the file's creation misses a builder that keeps an empty segment open through the round.
- A file beside each segment costs a sync on the write path, and can outlive or predecease its segment.
- A builder that asks the readouts before it writes again would throw away events that could still have counted.
