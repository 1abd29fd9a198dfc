# `ok-to-stop` agreed to a drained store that the beam depended on

Builders had gone back to a drained store because its neighbour was full. Its stop was allowed, and every event became dead time.

**Found by** the tester of the disks.

**Cause.** The check objected only if the stop would take the buffer across a mark, and its figure for the present already left the drained store out.

**Fix.** It judges the buffer after the stop by itself, as the manual says.

**Test.** A row of `TestNodesMayStopOnlyIfTheRestCanTakeTheBeam`.

**Cost.** Under beam, no store gets leave to stop while the others' buffer is past the mark.
