# A sick node's stops counted against a line

If an algorithm had killed two processes on sound nodes, and stage two was held, all the stops on one sick node counted as its failures, and its lines went off.

**Found by** the second tester of decisions, by reading. It was shown in a unit test only.

**Cause.** Failures are estimated as the stops times the share of trials that are fatal. The worst node was left out of the share, but not out of the stops. With stage two held, no sound node tries its suspects, so nothing lowered the share.

**Fix.** The stops of a node that has nearly all of them, while the others have judged enough events to show that, are left out.

**Test.** `TestASickNodesStopsDoNotCountBesideAFewFatalEventsElsewhere`.

**Not done.** Counting no more of one node's stops than the others' would never switch off a line if one node built nearly all of a thin beam.
