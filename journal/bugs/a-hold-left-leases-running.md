# Stage two went on deciding after `stage2 hold` had returned

During a hold on all of stage two, 335 more events were decided with a wrong payload.

**Found by** the tester who checked the record of clients' requests.

**Cause.** That hold only stopped new leases, and a commit did not test for it.

**Fix.** Every hold ends the leases that it forbids, and a commit tests for every kind of hold.

**Test.** `TestAHoldOnAllOfStageTwoEndsItsLeases`. `TestAHoldStopsJudgingButNotArchiving` relied on the bug to get a block to archive, and now commits before the hold.

**Cost.** The tasks that are under way at a hold are done again.
