# A new dispatcher began a late unmask among dropped packets

A readout may drop a masked feeder's packets until it hears of the unmask. If it restarted or fell silent while the dispatcher was replaced, waiting events got the unmask and were `incomplete` (W9, K45).

**Found by** the simulation, in 2 of 1,600 schedules. It was then excused there by `dropsMayBeForgotten`.

**Cause.** Only the dispatcher that saw the readout's answers break off assumed that packets had been dropped.

**Fix.** A restarted readout now reports that it may have dropped packets up to its restart, for the first unmask that its saved orders lack. A dispatcher that has never heard a silent readout assumes drops until just after its own takeover, for an unmask under which no event has been released. The excuse is deleted.

This cure had been rejected because an old disk would postpone an unmask that began long ago. But boundaries are saved at once, so the report is cut off two boundaries after the last saved one. An old disk therefore names only old IDs. Nothing new is saved.

**Test.** `TestASuccessorBeginsALateUnmaskAfterAllThatAReadoutMayHaveDropped` fails without the fix, for a quick restart and for a slow one. Its first version killed only one readout with the dispatcher, and passed without the fix, because the other readouts remembered what they had told.

**Cost.** After such a double fault, an unmask can begin about a second later, even if nothing was dropped. A readout that returns at once with an empty disk, or whose disk had hung for more than a block, cannot report all that it dropped.

## Two bugs in that fix

**Found by** its tester, by reading.

| Bug | Cause | Test, which failed before |
|---|---|---|
| A mask that was lifted long ago came back for 0.6 s at a takeover | The successor decided which unmasks had begun at its first failed call, before it had heard of any release. It now decides when it stamps a slice | `TestAMaskThatWasLiftedLongAgoDoesNotReturnWithASuccessor` |
| No unmask began after a readout had restarted under a jumped counter | Its bound was an ID of that counter. The bound is now forgotten when the counter goes back | `TestARestartUnderAJumpedCounterPostponesNoUnmask` |

## What is left of K16 breaks no promise

After a late order and a restart of the dispatcher and all readouts, one block can have two settings in turn. Every such event lies after the place that was ordered, so the command has not acted in the past. Each decision has one setting, and the run's record gives it exactly, which the simulation checks without any excuse for these faults.

It cannot be avoided while the beam goes on without control and without disks. Take two histories in which control sends an order for ID 100 and is then cut off. In one the dispatcher gets it at ID 90, and in the other at ID 150. In both, IDs 120 to 130 are still waiting when the dispatcher dies and the readouts lose their disks. The successor finds the same orders and the same fragments, so it gives those IDs the same setting in both, and in one of them that differs from their neighbours'. Only the stores' sheets differ. To ask for those, the successor would have to wait for stores that may be silent, and the readouts have memory for 2 s.
