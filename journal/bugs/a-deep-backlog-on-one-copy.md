# A deep backlog stayed on one copy

Under beam, with buffers over 80% full, the parked events of a lost store were not copied again. A second loss, however much later, destroyed them.

**Found by** the fixer of [repair's room](repair-and-the-buffers-room.md), whose limit caused it.

**Cause.** Repair and the beam had one room between them, and the beam had to win. No share of it would do: if one of three stores is lost at 85%, each of the others needs 127%.

**Fix.** A copy that would take a buffer past 60%, or 80% if the other copy is known to be lost, is made *beside* the buffer. It takes the disk's room as a result does, and writers see no change of the fill.
An empty file `ID.seg.beside` says so across restarts. Such copies get at most half of what the disk has beyond a full buffer, since results need the rest.
If no disk has that room, stage two takes the segment ahead of all others, which ends its danger and needs no room in any buffer.

**Tests.** `repairroom_test.go`, `TestACopyBesideTheBufferTakesNoneOfItsRoom`, and the script `deep_backlog_stays_on_one_copy.py`.

**Cost.** A store's parked events can exceed `buffer_bytes`. A store's report and a copy's order each have one more field.
On disks with no room beyond the buffer, and with stage two on hold, the second copy waits for the end of the beam: no place is left that is not the beam's.
