# A lost run looked empty, and transfers misnamed losses

Trials on real processes, which lost stores in two racks, gave four wrong or useless answers. The simulation found a fifth fault. None of them lost data.

| What the user saw | Cause | Fix | Test |
|---|---|---|---|
| After `recover --lose-data`, a run with 5 s of beam was `done` with 0 events, and there was no alarm | The record that only uses up a lost run's number looked like a fill that had ended with no blocks | The run is marked `lost` in every answer. Readers refuse it, `recover` names it, and the alarm `run_lost` announces it | `TestALostRunDoesNotPassForAnEmptyOne` |
| `export` called blocks 0-9 destroyed, and `transfer` only 0-2 | Blocks 3-9 lost their results before they closed, so each had an archive of nothing but dead time. The transfer went by whether it had a file to copy | Both commands go by `Block.Destroyed`. The transfer also names partly destroyed blocks, and those that only the destination still has | `TestATransferNamesEveryBlockThatHasLostResults` |
| `transfer --free` advised `block close`, which answered "Nothing to do" | A closed block has two reasons to await results, and the command ended only one. The other is IDs past the fill's end that an absent readout may hold | The command ends both. It is no longer advised for destroyed results, which it cannot give up | `TestBlockCloseGivesUpWhatAnAbsentReadoutMayHoldPastTheEnd` |
| No run could be freed after the stores had lost another run's manifest | Before it frees, a transfer checks the files of other runs, and the ledger answered "not ready" for ever | The ledger says that the manifest is destroyed. The transfer warns, and checks the files in the destination's own list instead | `TestAnotherRunsDestroyedManifestDoesNotKeepARunFromBeingFreed` |
| In the simulation (seed 502355 at `6bc0ac2`), a spent segment stayed on a store | A power cut undid its deletion. Comparing it with its winners needed more manifests than the 16 that the ledger holds, and the search began afresh after each fetch | The search keeps what it has found | `TestALoserIsComparedAcrossMoreManifestsThanFitInMemory` |

**A wrong guess.** The last fault was first put down to `recover`, which ran in the same schedule and had nothing to do with it.

**Not done.** A lost run is not taken back when its stores return. Their mirror and the running ledger have both gone on from one commit, so the two histories would have to be merged. The operator has said that those disks are gone, and the files are kept.

`BenchmarkSegment` panicked because its model stores did not say which ledger and boot they belonged to, so the ledger accepted none of their offers. It now checks that its backlog was accepted.
