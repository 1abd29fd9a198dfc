# A cut-off holder that kept its feeder lost all of its spill but two blocks

A readout was cut off from the site for 10 s while its TCP feeder still reached it. A spare took the place, and got the feeder only at the end. 2,024 events that were in the old machine's spill were incomplete.

**Found by** the tester of [the fix for a holder that is cut off](a-cut-off-holders-spill-was-not-fetched.md), on real processes.

**Cause.** The spare asked only for events up to two blocks after the move. A machine that is cut off does not know that it has lost the place, and goes on taking beam.

**Fix.** If those blocks end in a stretch of IDs that the spare has never received, it asks for the whole stretch. Since that can grow with later marks, the spare also keeps checking whether it needs the old machine. The same case then lost no event.

**What was weighed.** With no bound at all, any later loss in the fill would wait for a machine that may be long gone.

**Tests.** `TestAHolderAsksForAllThatCameBeforeItsFeederDid` and `TestAHolderAsksAgainWhenItFindsThatItLacksMore`.

**Cost.** A restarted spare does not know which IDs it had received. So what it loses in a restart later in the same fill also waits under `backlog_elsewhere` if the old machine is away, unless `node move` has given that up.

**Still open.** A feeder that has fed the spare past those two blocks, and then goes back to the machine that is still cut off, leaves a second stretch. That is not asked for. The tester of the last record lost about 1,690 events so, twice, when that machine then restarted. No fix was tried. `TestOpenBugAHolderDoesNotAskForASecondStretch` shows it.
