# A limping farm node was named late, or not at all

**Found by** the full CI, on a busy machine. In `TestTheCrewSeesEachFault/limping_farm_node`, a node at a hundredth of its speed raised no `farm_slow` within 10 s. No event was lost.
With eight such sites on eight busy cores, 4 runs of 24 failed, and the others took 5.4 to 10.5 s.

**Cause.** A builder is named when its slow attempts outnumber its other ones by three. A trace of each attempt showed two faults in that count.
The usual time follows a mean of ratios, and stood at 100 to 190 ms while sound slices took about 15. And any finished attempt under four times the usual counted in the builder's favour.

**Fix.** For this count, a usual time of over twice what the sound builders have lately taken is scaled down to that. An attempt between two and four times that counts neither way. The builders' weights are computed as before.
In the same trial all 24 runs passed, in 3.9 to 7.2 s, on a machine that was a little less busy. The test is unchanged.

**Tests.** `TestALimpingBuilderIsNamedWhenTheUsualTimeIsOverstated` and `TestAnAttemptThatIsNearlySlowDoesNotClearItsBuilder`.

**What failed.** Scaling at any excess gave a node at exactly four times the usual more trials than `TestASlowBuilderIsSparedUntilItRecovers` allows.

**Wrong guess.** I first suspected the new check of fingerprints in each judging process. The trace showed no such wait.

**Cost.** On a crowded machine a node that is slow now and then keeps the warning a little longer.

## When the node that limps is the dispatcher

The same test failed again in CI, with the alarm at about 10 s. The limping node had been the dispatcher. It was replaced after 3.1 s, its successor needed 4.1 s to count three slow attempts, and the monitor then waited 3 s of its own.
The monitor now waits the 2 s that it asks of any sign against a node, and its unit test expects that. The crew's test is unchanged. This gains one second and no more: the first 7 s are as they were, and the case was too rare to measure again. On a crowded machine the warning now comes a little more readily.

## With real margin

The case was still known to fail by chance, so the model that looked into such tests traced each attempt of the limping node. That showed three causes.

- **The node raised its own mark.** The planner's usual time takes in an attempt before that attempt is compared with it. On crowded cores, attempts of 319, 472 and 293 ms had usual times of 166, 144 and 242 ms, while the other builders took about 40. The first cleared the node, and the second earned it a rest of 4.6 s. That run failed.
- **Trials came half a second apart**, however plain the last one had been. Once the node was named they came up to 5 s apart, so the monitor's 2 s of proof tested nothing.
- **A dispatcher that limps can time nobody.** It is replaced after 2.4 s, and its successor and the monitor then began from nothing.

**Fix.** An attempt is now compared with the sound builders' mean time, in proportion if its slice is larger. This replaces the scaling above. After an attempt of eight times that, trials follow within 70 ms until the node is named, and every half second during the monitor's wait.
A dispatcher says that it is slow as soon as it loses a third of its time. That names nobody, but counts towards the monitor's 2 s once a successor finds the same node slow. The crew's test is unchanged.

| On four crowded cores | Runs | Shown after | Of those, where the dispatcher limped |
|---|---|---|---|
| Before | 15 | 3.5 to 7.4 s | 5.6 and 7.4 s |
| With hurried trials alone, at times on starved cores | 12 | 3.7 s to over 10 s | 4.8 s to over 10 s |
| After | 12 | 3.2 to 4.3 s | 3.2 to 3.8 s |

The rows were not run under the same load. The monitor's wait, a heartbeat and the page's refresh take nearly 3 s of each.

**Tests.** `TestALimpingBuilderDoesNotHideBehindTheUsualTimesThatItRaised`, `TestABuilderThatLimpsBadlyIsNamedWithinASecond`, `TestADispatcherThatLimpsNamesItselfBeforeItIsReplaced` and `TestADispatchersOwnSlownessCountsOnceItsSuccessorFindsItSlow`.
Against false alarms, there are `TestABuilderThatLimpsOnlyBrieflyIsClearedBeforeAnyAlarm`, which also failed before, and `TestABuilderThatGetsTheLargeSlicesIsNotNamed`.

**What failed.** Hurrying after every slow attempt cost a busy readout 1.5% in the rig, lost events beside a slow readout, and gave a node at four times the usual 1.7% of the slices. So trials are hurried only after a glaring attempt, and only while the readouts and stores are under half busy.

**Cost.** A node that begins to limp badly gets about five more trials. The log of a dispatcher on a crowded machine says `readout_slow` of its own node more often.

**Repeats.** The case then passed 70 runs in a row, two sites at a time on four cores that also ran builds and other tests. The typical run took under 4 s. The slowest took 7.6 s and was not traced, and the next took 5.4 s.
The new timing of trials also changed the simulation's schedules, and seed 44 of `a-late-menu-ignores-kept-slices` then failed.
