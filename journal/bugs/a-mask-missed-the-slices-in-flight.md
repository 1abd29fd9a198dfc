# A mask after a stop missed the slices that were waiting

**Found by** the author of [the rule for a fill's end](../one-rule-for-a-fills-end.md), on real processes.

**How it showed.** A stopped fill waited for one of a readout's two feeders, whose board was then masked. Of 1,754 waiting events, 1,000 became `incomplete` and not masked.

**Cause.** A slice is stamped with its masks when it is given out. Builders held slices from before the mask, and waited for the readout. It went on without the feeder as soon as it heard of the mask, and served them.

**Fix.** While a stopped fill waits for a readout whose marks stand still, the dispatcher takes back its slices, and withholds the IDs that the readout has not marked. The answer that brings more marks brings the mask too. To take the slices back only when the mask comes would race with the readout.

**Cost.** The slices in flight are begun again once, when such a wait begins.

**Test.** `TestAMaskCoversEveryEventThatAwaitedAFeederAfterAStop`. On real processes all 1,756 waiting events were then masked.
