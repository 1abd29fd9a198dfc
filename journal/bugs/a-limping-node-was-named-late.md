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
