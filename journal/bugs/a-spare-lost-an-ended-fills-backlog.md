# A spare that stood by cost a rebooting holder the backlog of an ended fill

After `backlog left`, a reboot of a readout moved its place to the spare, and the backlog was built without its boards.

**Found by** the author of [the relay](../a-backlog-on-a-former-holder.md), which covered only the open fill.

**Cause.** A spare has no buffer for a fill that ended before its time, so the dispatcher asked it for nothing.

**Fix.** The record of a former holder now stands for all fills up to the one that it names. A holder that never had such a fill answers calls with a status that has no marks and no clock. The dispatcher takes the blocks from the other readouts, and the holder passes on every grant.

**Tests.** `TestAHolderThatRebootsBesideASpareIsAskedForTheBacklogOfAnEndedFill`, `TestAHolderPassesOnTheGrantsOfAFillThatEndedBeforeItsTime` and `TestASpareIsAskedForABacklogThatItOnlyRelays`. On real processes, with a holder that was down for 22 s, 9,888 of 28,200 events were incomplete before and none after. A first run passed without the relay, since the spare had only borrowed the place and gave it back. The script now confirms the spare.

**Cost.** If the holder is dead, the backlog waits for `write_off_after` or for `node move`.

**Still open.** A place remembers only one former holder. A site with one readout [needed more](an-only-readouts-backlog-was-lost-to-a-spare.md).

## Two commands that gave up more than they said

A tester listed both as leads.

The `node move` that confirms a spare's cables also gave up the former holder's backlog. Now only a move that changes nothing else does so (`TestTheMoveThatConfirmsASparesCablesGivesUpNoBacklog`).

`node absent` refused a running readout with unbuilt events only after a stop, or while events were arriving. It now does so in a gap of the beam too (`TestAReadoutIsNotAbsentWhileItRunsAndHasUnbuiltEvents`).
