# A mask on a removed board could not be lifted

**Found by** the second tester of decisions, once and with no script: after the detector had shrunk, the mask stayed in the banner.

**Cause.** `board unmask` refused any board that the detector lacks.

**Fix.** It also takes a board that is masked.

**Test.** `TestAMaskOnABoardThatWasRemovedCanBeLifted`.
