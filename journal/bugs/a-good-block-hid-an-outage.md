# A good block hid an outage

All drivers were away for 3 s of a block of 5 s, while the event counters stood still. The block had 700 of its 2,500 collisions, and was listed as good.

**Found by** reading the code. The tester of the live path showed it with `k10_good_block_hides_an_outage.py`.

**Cause.** An outage showed only through lost IDs or an empty block.

**Fix.** A feeder that joins a fill late says so, with the new message `joined`. A readout notes the blocks in which no feeder was watching: from the last mark until that moment, or until the new feeder's oldest event if it brings a backlog. It saves them in its state file, and tells the dispatcher. If that holds for every readout, and one of them lost no ID meanwhile, the ledger records an `outage`, which is a flaw in `kestrel lumi`. The manifest of a transfer keeps it too.

**Tests.** `TestAnOutageIsNotedAlthoughItLostNoID`, `TestABlockIsNotGoodIfEveryReadoutsFeedersWereAwayInIt` and `TestAnUnfinishedCopyTellsOfAnOutage`.

**Cost.** A block's record, a readout's state and its answer to the dispatcher each have an optional field more. The ledger records it only from site version 2 on. A driver must be compiled again, or send `joined` itself. Less than 50 ms of a block is not noted.

**What did not work.** The first version flagged every block in which each readout's feeders had been away. That would have included drivers that restart one after another while the counters run, where the lost IDs already give the right live time. The second took any new connection for a new feeder, and needed no message. But at a trickle it would have flagged sound blocks whenever all readouts restarted. A ring's identity could not replace the message either, since a readout forgets an empty ring.

**Limit.** Feeders that stay connected while their counters stand still say that there was no collision, and [nothing can refute that](../what-marks-cannot-tell.md).

**Short steps.** The tester of the fix found that a new driver which marked the gap every 10 ms hid it, because the 50 ms had to lie in one step. They now count from the start of the block. A new case of `TestAnOutageIsNotedAlthoughItLostNoID` failed without that.

## Cards that kept a few events

**Found by** the second tester of the live path. The cards kept 0.1 s of events and then held the trigger for 3 s. A block with 1,000 of its 2,500 collisions was good.

**Cause.** The oldest kept event ended the unwatched time, so it vouched for all that followed.

**Fix.** An event now vouches only for its own moment. The readout reads the beam time of each event from before the feeder joined, and notes any 50 ms without one. That also finds a gap inside a packet.

**Test.** Two new cases of `TestAnOutageIsNotedAlthoughItLostNoID` failed before, and another has boards that kept everything. The tester's script then held 3 times of 3.

**Wrong guess.** We had thought that a fix needed another word from the feeder. But a block is good only on evidence that the detector was live, so doubt is enough.

**Cost.** At a trickle, a block in which all feeders were away can have the flaw although the cards kept every event.

**A bug of that fix.** Its tester found that those times were read outside `ring.Guard`, so a ring that shrank just then killed its readout. `TestARingThatShrinksAfterAnOutageDoesNotKillItsReadout` crashed without the guard.
