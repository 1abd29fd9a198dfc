# A sound line was switched off for the whole site

Control added up all nodes' counts of dead judging processes, whatever had ended them, and took one real crash anywhere as proof of the rest.

**Found by** the tester of decisions, in three ways. Each cost a protected, `switchable` line most of its events.

- One node of four could not load a library. No event went to `debug`, and 850 of 1,000 were rejected.
- An algorithm took 150 ms on one event in 250, and exited on one. 650 of 1,000 were rejected.
- Under two-step building an algorithm exited on the nil payload of a board that had not been fetched.

**Fix.**

- A death on part of an event counts for nothing. The event is built whole, and fails then if it is to.
- Crashes and hangs are estimated: the events set aside, times the share of trials that were fatal in a child of their own. The node with most fatal trials is left out of that share, and the others must have had two.
- No more of one node's panics count than the others have had together.
- One node's word stands only if no other can run the menu, or all others have been silent for 30 s.
- A node that has nearly all the failures raises `node_fails_alone`.

Counting only the events that two nodes have convicted was weighed, and not built. A hang takes 4 s to convict, on one core a node, so a small farm would never reach ten in 20 s. And stage two may be held, or hours behind. For that reason stage one now tries a few of its own suspects alone, from the second in 20 s on. That decides nothing.

**Tests.** `TestANodeThatFailsAloneIsNamedAndCountsOnlyIfNoOtherCanBeAsked`, `TestOnlyAnAlgorithmThatKeepsCrashingOrHangingIsFailing`, `TestADeathOnPartOfAnEventCountsAgainstNoAlgorithm` and `TestStageOneTriesSomeOfItsSuspectsAloneIfTheyKeepComing`.

**Cost.** With 2% of events exiting or hanging on three farm nodes, the line went off after 4 s, where it took 2 to 3 s. While hangs go on, stage one's trials take up to a fifth of one core on each node.
