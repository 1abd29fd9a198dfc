# A lost backlog waited for disks that were running

Racks 0 and 1 were off while a run was parked on racks 2 and 3. A recovery went on from the first two. When the others returned, the run stayed lost until a second `recover --lose-data`.

**Found by** the second tester of the stores.

**Causes.** A backlog is taken back only when all racks but one are back. The disks that the recovery had gone on with never counted, since they might be old ones. And a new leader forgot which stores had returned, because their marks are overwritten at once.

**Fix.** A running disk counts if the returned mirror has that very disk as silent, which explains why it lacks the commits. A plain `recover` would have adopted the mirror on the same evidence. The mark with which a store returns is now stored in its record.

**Tests.** `TestALostBacklogDoesNotWaitForDisksThatRunAndWereOffInItsTime`, in whose opposite case the disks were replaced, and `TestANewLeaderKnowsWhichDisksHaveReturned`.

**Cost.** Two optional fields in site version 2. Before `upgrade finish`, an election can still make the operator's word necessary. It is always necessary if two racks run on disks that are known to be old or new, since the real ones may have later decisions.
