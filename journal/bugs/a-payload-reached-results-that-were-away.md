# A payload reached back to decisions whose disks were away

Stage two had decided part of a block when both disks with those results were replaced, so the block closed as damaged. `conditions put` then gave it another payload. When the disks returned, the block was complete with 244 events under one payload and 157 under the other, and `audit` failed.

**Found by** the tester of the record.

**Cause.** A closed block counted as decided only if its shares named a payload, and those leave out results that are gone.

**Fix.** A block that closes without some results of stage two records that, and keeps its payloads from then on.

**The opposite case.** A block that has lost only parked events has no decision, and can still be given the right payload before they return. That is why the rule does not cover every damaged block.

**Test.** `TestAPayloadDoesNotReachBackToDecisionsWhoseDisksAreAway` has both cases. The tester's script passed 3 times of 3.

**Cost.** The block's record has one more field, so the fix applies only after `upgrade finish`.
