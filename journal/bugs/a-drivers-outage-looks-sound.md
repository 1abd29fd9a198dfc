# The blocks of a driver's outage were empty and good

**Found by** a tester of the feeders, once. `only_driver_restarts.py` repeats it: of four blocks that lost beam, `lumi --good` listed three, two of them empty.

**Cause.** A driver that restarts seldom knows the IDs at the boundaries that it missed. Package `feeder` and the C header put them all at the next event, so every lost ID fell in the block before. With other feeders the vote corrects that. A site's only driver has none.

**Fix.** When a mark passes both boundaries and lost IDs, a library that feeds all of the detector's boards leaves one of those IDs in each block that has begun. So each is `damaged`, in every tool. The board protocol tells other feeders to do the same.

**Tests.** `TestEveryBlockOfADriversOutageGetsALostID`, the header's check `outage`, and the script, in Go and in C.

**Cost.** None. A driver gets it when it is compiled again.

**What was weighed.** Sharing the IDs out by time would give truer live times. But such a guess can be too low, and in a tie the lowest ID wins against a sound feeder's.
A rule in `lumi`, that a block is flawed if dead time ends at its start, would need no new driver. But dead time often ends at a true boundary, and sound blocks would be left out.

**A bug of the fix.** At first every feeder did so. Its tester saw that the guess is too low if the beam pauses in the outage, and then wins a tie against a sound feeder (`outage_before_a_gap.py`). So only a site's only feeder guesses.

**Not covered.** Several feeders that are all away at once, and mark no boundary that they missed, leave empty blocks as before (`TestABlockOfAnOutageOfAllFeedersGetsALostID`, which is expected to fail). Mending that takes a mark that says it is a guess, in the protocol and in the vote. A driver whose counter stands still while it is away, or that joins before the readout has any mark, loses no ID. Its outage is the same on the wire as a gap in the beam.
