# A short farm never masked a dead board

With no spill and a farm about a quarter short, a board died and `auto_mask` never acted. Every later event was incomplete, so nothing more was saved.

**Found by** the tester who checked the record against the promises.

**Cause.** Two guards against false masks took a standing backlog for a passing one. Findings counted only within half of `readout_buffer` of the beam, and were forgotten while a memory was 75% full. But the top of the ladder holds the backlog beyond both.

**Fix.** Findings also count if they are that close to the oldest event in the readouts' memory, unless the farm is catching up. They are forgotten only when a memory is 97% full, which is above the 90% at which dead time begins.

**Test.** `TestASickBoardIsMaskedBehindAStandingBacklog` fails without the fix, for each of the two causes.

**Cost.** On a short farm the mask comes later by the age of the backlog, so the board may have recovered by then. The policy then puts it back as usual. At first a farm counted as catching up only above 1.5 times the beam's rate. The fix's tester saw that a passing backlog could then cause a mask, so the bound is now 1.1.

## Boards that slip together with their witness

The same tester found that events which are rejected in a first step counted as evidence that its boards were sound. If all those boards have slipped together, only the few events that are built whole can show it, so the boards were never sick in half of a slice's events.

A slice now judges boards by its whole events alone if the first step's boards were all outvoted in every one of them. Doing so always would be wrong, since a flaw makes an event be built whole, and a board with rare flaws would then look dead. `TestAFirstStepThatHasSlippedAsAWholeDoesNotVouchForItself` fails without the fix.
