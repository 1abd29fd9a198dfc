# A disk that died in a power cut always waited for a person

**Found by** the author of [the write-off rule](../going-on-with-dead-hardware.md), who listed it as a limit.

**Cause.** Every other store has restarted, and may have an old disk. So the sweep waited for the dead store, as the possible holder of a last copy. It did so even when every ID from before the cut had a winner.

**Fix.** The sweep does not wait for a silent store once every ID that it can have been sent is claimed (`tookNothingUnclaimed`). The usual write-off follows. That covers a cut of the stores alone, and feeders that send everything again.

**Test.** `TestADiskThatDiesInAPowerCutIsWrittenOffUnlessItMayHaveALastCopy`.

**Cost.** None.

**What no fix can cover.** Suppose that no running store offers some ID from before the cut. In one history it died in the readouts' memory. In another it was written to the dead store and to one that has come back with an old disk, and the readouts had not yet recorded that. All running disks are the same in both. In the second, a write-off gives up a last copy and the all-clear is false. Control must never do either by itself, so it waits in both, and `store_awaited` names the store.

**What is left.** The reviewer of this proof showed that it covers only the all-clear. The fill could end without a person, with the missing IDs in doubt, and that has not been built. The store also waits if no beam follows the cut, since the readouts may have forgotten their last IDs (`TestADiskThatDiesInAPowerCutIsWrittenOff`, which is expected to fail).
