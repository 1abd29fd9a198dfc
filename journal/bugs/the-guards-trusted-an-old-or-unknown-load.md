# The guards trusted an old or unknown load, and `node absent` took a backlog

**Found by** the tester of the operator's tools. We showed each case on real processes, with a beam that needed 2.3 farm nodes.

| Case | Before | Cause | Now |
|---|---|---|---|
| A node of four is retired just after another was retired, drained or killed | Accepted, and the load was 115% to 118% | The load takes seconds to show that a node has left, and the guard shared it among the nodes that worked now | Refused at 114% |
| A node of three is retired as the run begins | Accepted, and the load was 117% | No load counted as a load of 0 | The command waits for the load, and is refused at 114% |
| A masked readout is recorded as absent while it has a backlog | Accepted, and seven blocks from before the mask lost its boards | Only `ok-to-stop` asked whether it had such events | Refused until the farm has taken them, and those blocks are whole |

**Fix.** The leader notes which nodes are at work. A load counts as measured with all that have worked within its lag, which is 2 s plus three times `readout_buffer`. While there may be beam and no load is known, the guard refuses, and the command repeats its call for 15 s. `ok-to-stop` and `drain` use the same function. `node absent` asks the question of `ok-to-stop` about a masked readout that still runs.

**Rejected on paper.** Refusing every retirement within the lag would be simpler, but would slow down a site with ample room. Falling back on the last fill's demand would be wrong whenever the rate has changed.

**A wrong guess.** The fix first seemed to do nothing on real processes. The test's farm was on loopback with two processors, where the guard takes the remaining nodes to use the freed processors. Its algorithm slept instead of computing, so that did not hold. The runs above have other addresses, in a network namespace.

**Tests.** `TestALoadIsSharedAmongTheNodesThatItWasMeasuredWith`, which replaces the expected failure, `TestALoadThatIsNotKnownDoesNotCountAsNone` and `TestAMaskedReadoutIsNotAbsentWhileItRunsAndHasEarlierEvents`. Two older tests retired a node in a run of which no readout was heard. Their readouts now say that there is no beam.

**Left by that fix.** The tester of the guards paused the farm, gave `run stop`, and recorded a running, unmasked readout as absent. Up to 3,505 of 5,000 events ended incomplete. One guard ended at the stop, and the other asked only about masked readouts. After a stop, `node absent` now waits for any running readout that has events, unless an alarm blames it (`TestAReadoutIsNotAbsentWhileItRunsAndHasEventsOfAStoppedRun`).

**Cost.** A retirement in a run's first seconds takes about 3 s. For the length of the lag, the guard overestimates the load by the share of the nodes that have just left. No working farm node or store can be retired or drained while an unmasked readout is silent, since the load is then unknown. `drain --force` still works.
