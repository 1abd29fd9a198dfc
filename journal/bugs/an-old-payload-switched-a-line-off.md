# An old run's bad payload switched a line off in the run under beam

A fit failed on a tenth of an ended run's events, because of that run's alignment. Control switched its line off in the next run, which had a sound alignment and lost 728 of its 903 signal events.

**Found by** the tester of the releases.

**Cause.** Failures were counted under the stored menu, whatever the payloads. They also counted against the menu in force when a move had already given the coming blocks other code.

**Fix.** A farm node counts a failure under the payloads that the algorithm reads, itself or through others. A line goes off only if the failures with the coming block's own code and payloads are enough. The alarm still adds up the failures with all payloads.

**Test.** `TestALineGoesOffOnlyForFailuresWithTheComingCodeAndPayloads` and `TestTheComingBlockIsJudgedWithItsOwnRunsMenuAndPayloads`.

**Cost.** While the coming block waits for a payload that the algorithm reads, nothing is known of how it will fare, so its lines stay on and its failing events go to `debug`. The counters' labels are longer for algorithms that read conditions. While control and the farm run different programs during an upgrade, such an algorithm's lines do not go off by themselves.

Counting under the whole version would not do. Every new payload of an unrelated condition would have begun the count afresh.
