# A holder that was only cut off lost its last events to a spare

A readout with rings was cut off for 12 s beside a cabled spare. The 752 events before the takeover were incomplete, although the old machine had them when it came back.

**Found by** reading, as [a lead](../checks/the-other-rows.md#leads), and then shown on real processes.

**Cause.** Control took a silent holder for dead, and judged its spill by its last heartbeat. A machine that is cut off goes on taking beam.

**Fix.** A silent holder is asked for its backlog unless the dispatcher finds that its machine answers, that its process does not, and that it had spilled nothing when last heard. That also covers a holder which had lost only control before it spilled and died. The same cut then lost no event.

**What was weighed.** To ask every silent holder would be simpler, but a process that has crashed for good would then keep blocks open for nothing. To ask without waiting would save nothing, since the machine is still cut off at the takeover.

**Tests.** `TestAHolderThatMayOnlyBeCutOffIsAskedForWhatItHasSpilledSince` and `TestAReadoutCountsAsHaltedOnlyIfItsMachineAnswersAndItHadSpilledNothing`. In the older tests of that file, the dispatcher now also says that the holder's process has died.

**Cost.** A machine without power looks like one that is cut off. Unless its feeder sends the events again, the few seconds of the takeover now wait under `backlog_elsewhere` for its return, `node move`, the next start or `write_off_after`. They were incomplete at once before.

**What its tester found.** The fix reached [only two blocks past the move](a-cut-off-holder-that-kept-its-feeder-lost-its-spill.md), and [only the first cut of a fill](a-second-cut-in-a-fill-lost-the-spill.md). The new wait also [delayed other readouts' spares](waiting-events-delayed-another-spare.md).

**Limit.** A firewall that refuses connections in the machine's name looks like a dead process.
