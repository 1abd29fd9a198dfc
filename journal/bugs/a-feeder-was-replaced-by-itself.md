# At a fill's end, a feeder was replaced by itself

**Found by** the tester of the record, in plain use. With 450 ring feeders, `feeder.Serve` had returned for ten boards after six short fills, with "a newer connection feeds these boards now". A driver that nobody restarts is then missing from the next fill. Feeders on TCP and in C only connected again.

**Cause.** A fill is over a moment before it leaves the readout's list. A connection that reported in that moment forgot its part in the fill, found the fill still listed, and joined it again. That displaced the lane's feeder, which was itself.

**Fix.** No feeder is welcomed to a fill that is over.

**Test.** `TestAFeederIsNotWelcomedAgainToAFillThatIsBeingGivenUp`, which holds the readout in that moment.

**Cost.** None.
