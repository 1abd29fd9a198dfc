# A link reached the wrong readout, and the boards were blamed

One farm node of three had two readouts in each other's places in its site file. In two runs it rejected 1,134 and 1,153 of 3,443 whole events as `incomplete`.
The alarms said that boards 0 to 7 were garbled, and advised masking them. No alarm named the farm node.

**Cause.** A builder took the readouts' addresses from its own file, and its hello did not say which readout it meant. The wrong readout's fragments had sound
checksums and a sound hash, so they counted as that readout's word that its boards had sent rubbish.

**Fix.** There are four parts.

1. A hello names the node that it means. The listener answers with its own name, and serves the link only if the two agree. This covers grants, the dispatcher's calls, slices,
   summonses and menus, and costs one round trip when a link opens. Control's members name each other in the same way when they compare logs. Stores already refused writes for
   another store. A read from a store names a segment, which is verified whoever sends it.
2. The orders carry the readouts' addresses from control's file. A node that fails at its own file's address tries control's, and stays with the one that works.
3. A dispatcher takes the readouts' boards from the run. It had taken them from its own file, so a mask could have made it leave out a readout that was still needed. This was found by reading, and has a test.
4. The monitor names nodes whose files are outdated. It also compares the farm nodes with each other, and does not blame a board for events that only some nodes find incomplete.

**Options that were considered and not built.**

- *Refuse the link and do no more.* No event is lost, but the node stays idle and holds up `run start`.
- *Let control's addresses replace the node's.* The outdated file can be that of control's leader. Every sound link of the farm would then be dropped at an election, until the readouts' heartbeats had corrected it.
- *Do not wait for the listener's answer.* That saves the round trip, but each caller would count a link as up until its first read failed.

**What remains.** A feeder that leaves its boards unstated in its hello means "all of this
readout's", and so names no peer. Its packets name their boards, and a wrong readout reports them as that feeder's mistakes.

**Tests.** `TestAFarmNodeWithAnOutdatedSiteFileCostsNoEventAndIsNamed`, `TestALinkReachesOnlyTheReadoutThatItMeansWhicheverSiteFileIsOutdated`,
`TestAHostWithOutdatedCablingLeavesNoReadoutOutForAMask`, `TestAFaultThatFollowsAFarmNodeIsNeverBlamedOnTheBoards`, `TestAMemberRefusesARequestThatIsMeantForAnother`.

## A node that spoils under a tenth of its events (U5)

A review of the known issues found that such a node was never told apart from a board. The monitor now also counts, over about a minute, each node's heartbeats that report incomplete events. It names a node that has 16 of them, if they are 20 times rarer on the rest of the farm for the events built. It counts heartbeats and not events, because one burst of a board hits one node.

That evidence takes about 4 s on a small site, and longer for a rare fault. At first the board was named meanwhile, with the advice to mask it. Now a node's word against a board is set aside as soon as the other nodes have built enough whole events that three should have been incomplete too. The loss is shown at once, and the alarm says to mask nothing yet. The cost is that a board's single burst can be named one heartbeat later. This was shown in the monitor's tests only, since no setting makes a real farm node spoil events.

**Tests.** `TestAFarmNodeThatSpoilsFewOfItsEventsIsToldFromABoard`, and `TestAFarmNodeThatSpoilsFewOfItsEventsIsNeverTakenForABoard`, which failed without the second change. `TestABoardThatSpoilsFewEventsIsNamedWithinSeconds` is the opposite case.

That change at first left a board that fails in short bursts unnamed for most of the time, as the tester of the trigger found, because each burst is met by one node alone. A node's word is now set aside only if no other node has found incomplete events in about the last minute. `TestABoardThatFailsInBurstsIsNamed` failed without that.
