# A deep backlog stayed on one copy

Under beam, with buffers over 80% full, the parked events of a lost store were not copied again. A second loss, however much later, destroyed them.

**Found by** the fixer of [repair's room](repair-and-the-buffers-room.md), whose limit caused it.

**Cause.** Repair and the beam had one room between them, and the beam had to win. No share of it would do: if one of three stores is lost at 85%, each of the others needs 127%.

**Fix.** A copy that would take a buffer past 60%, or 80% if the other copy is known to be lost, is made *beside* the buffer. It takes the disk's room as a result does, and writers see no change of the fill.
An empty file `ID.seg.beside` says so across restarts. Such copies get at most half of what the disk has beyond a full buffer, since results need the rest.
If no disk has that room, stage two takes the segment ahead of all others, which ends its danger and needs no room in any buffer.

**Tests.** `repairroom_test.go`, `TestACopyBesideTheBufferTakesNoneOfItsRoom`, and the script `deep_backlog_stays_on_one_copy.py`.

**Cost.** A store's parked events can exceed `buffer_bytes`. A store's report and a copy's order each have one more field.

## Disks with no room beside the buffer

There the copies still waited for stage two. With `SHORT=1` the script lost 80,468 parked events.

**Fix.** Once the loss has happened, any room is the beam's, so it is set aside before. A buffer takes only so much of its disk that the store's share of a lost rack fits beside it, and a tenth for results.
With two racks that is its share of a lost neighbour. The share follows from the site file's stores.

**Test.** `TestEveryDiskHasRoomForItsShareOfALostStoresBacklog`.

**Cost.** With three racks, a disk needs 1.6 times `buffer_bytes` free. One that has just `buffer_bytes` parks 37% less, so prescales and dead time come that much sooner, also with no fault.

**What failed.** At first that room counted as used, so a small disk was called full too soon, and no run started (`TestRoomThatIsLeftForRepairDoesNotMakeADiskFull`).
And stores on one disk each counted on all its free room, so their copies took the beam's (`fixes7/repair_on_shared_disks.py`, by the tester of the fix). Each now counts on its share (`TestStoresOnOneDiskDoNotEachCountOnItsFreeRoom`).

**Not chosen.** Letting the copies take the beam's room: one rack's loss would then [cause dead time](repair-and-the-buffers-room.md), and above 65% full they would still not fit.

**Limit.** The room is for one loss, among stores of like size. What does not fit, after a second loss or from a much larger store, goes to stage two first.
