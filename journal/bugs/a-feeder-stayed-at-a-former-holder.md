# A feeder stayed at a former holder

A lane that was reset dialled its first address, where a former holder neither welcomed it nor hung up. Half of all events were incomplete until somebody stopped that machine.

**Found by** the tester of the record: `feeder_stays_at_the_former_holder.py`.

**Cause.** A refused readout hung up only if it had no fill, and a former holder has one on its disk. To hang up would not have been enough either, since package `feeder` always dials its first address first.

**Fix.** One state, `Follower.Ousted`, both withholds the welcome and sends feeders away. After the hang-up the readout fails handshakes for a second, so a feeder goes on to its next address with no change of its own. Heartbeats still report the feeder meanwhile, so that a dead holder is replaced no later. The rule runs with the readout's chores, and so does not depend on the pace of heartbeats.

**Tests.** `TestAReadoutThatControlRefusesSendsItsFeedersAway` and `TestAFeederThatIsSentAwayCannotDialTheSameAddressAtOnce`.

**Cost.** Such a reconnection takes about a second, as it does if the first address is dead. Each round of chores takes two more locks.
