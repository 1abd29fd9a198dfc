# A disk that died in a power cut always waited for a person

**Found by** the author of [the write-off rule](../going-on-with-dead-hardware.md), who listed it as a limit.

**Cause.** Every other store has restarted, and may have an old disk. So the sweep waited for the dead store, as the possible holder of a last copy. It did so even when every ID from before the cut had a winner.

**Fix.** The sweep does not wait for a silent store once every ID that it can have been sent is claimed (`tookNothingUnclaimed`). The usual write-off follows. That covers a cut of the stores alone, and feeders that send everything again.

**Test.** `TestADiskThatDiesInAPowerCutIsWrittenOffUnlessItMayHaveALastCopy`.

**Cost.** None.

**What no fix can cover.** Suppose that no running store offers some ID from before the cut. In one history it died in the readouts' memory. In another it was written to the dead store and to one that has come back with an old disk, and the readouts had not yet recorded that. All running disks are the same in both. In the second, a write-off gives up a last copy and the all-clear is false. Control must never do either by itself, so it waits in both, and `store_awaited` names the store.

## The fill no longer waits

**Found by** the reviewer of that proof, who showed that it covers only the write-off and the all-clear. The fill and its blocks waited for a person too, even if no ID was missing and the beam had merely ended with the cut.

**Fix.** After `write_off_after`, a fill stops waiting for the silent stores of one rack (`ledger/outwait.go`). The blocks that they could have taken are put in doubt, so missing IDs are dead time that cannot be freed, and verdicts that lack boards are deferred. The doubt ends when the store returns or a person writes it off. If no ID turns out to be missing, control writes the store off by itself.

**Tests.** `TestADiskThatDiesInAPowerCutIsWrittenOffThoughNoBeamFollows`, and `TestAFillEndsInDoubtWithoutADeadDiskThatMayHaveALastCopy`, in which the whole result still wins if the disk returns. On real processes, a stop just after such a cut ended after 10 s.

**What failed.** The first version let the doubt itself forbid the write-off, even once every ID had a result. The older test caught that.

**Cost.** It needs site version 2. A store that returns later raises the revisions of the blocks that it fills. The write-off of a store that may have a last copy still waits for a person, by the proof above (`TestADiskThatDiesInAPowerCutIsWrittenOff`, which is expected to fail).
