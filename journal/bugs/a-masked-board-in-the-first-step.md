# Building in two steps judged on a masked board's hits

The first step showed the lines whatever it had fetched, so a masked board's noise rejected events that a protected stream selects.

**Found by** the tester of decisions: with a noisy board masked and a short farm, 60 of 60 photons that were built in two steps were rejected, with the mask in their own record.

**Cause.** Masked boards were made absent only for the last step, and the first fetches a range of boards whether they are masked or not.

**Fix.** The mask is applied before the first step is judged, and a masked board's clock has no vote there. It was made for another fault, in which a line waited for a masked board, and the tester's case passes with it.

**Test.** `TestTheFirstStepShowsMaskedBoardsAsAbsentAndIgnoresTheirClocks`.
