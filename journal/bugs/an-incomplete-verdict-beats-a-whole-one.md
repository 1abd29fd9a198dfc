# An `incomplete` verdict beat a released, whole result

After a readout's restart, events that had been released whole ended as `incomplete` if one of its feeders was late.

**Found by** the tester of the feeders: 130 to 630 events after a power cut, or after a restart with control down.

**Cause.** A readout forgets its last half second of releases, so those events are built again. A sheet was provisional only if a readout had *said* that it lost something.
A record that merely lacked one feeder's boards gave a firm verdict, which claimed its IDs at once if its store called first. The whole result was then deleted as a loser.

**Fix.** A restarted readout cannot know what an earlier attempt had, so the builder no longer asks it: any sheet on which an event lacks a board is provisional, as is any under a mask that reached back.
Reading the ledger for this showed two more ways to end a wait too early, both closed: a round could finish before the store's inventory had, and with one rack left no round was awaited at all.

**Tests.** `TestWhatASheetSaysOfAnEvent`, `TestTheOnlyRackThatIsLeftMustFinishItsRound`, and the simulation's script `a-lost-board-is-not-provisional`.

**Cost.** A segment with an incomplete event is claimed one round of the stores later. If a rack is silent and a store of another has restarted in that fill, it waits for that rack, as dead time already did.
