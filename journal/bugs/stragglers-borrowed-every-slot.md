# Eight stragglers stopped a node, however many workers it had

A threaded release took 3 s to set up, and one event in 100 took 1.5 s. With no spill, live time fell to 40–50%. The fix for [stragglers](stragglers-took-the-farm-out.md) had caused this.

**Found by** the tester of the core's live path.

**Cause.** Each worker that is left behind borrows its slice's whole slot. A node had eight slots, and once all were lent it could neither judge nor park. With the largest slices it had no reserve at all.

**Fix.** A loan needs a reserve slot, so it never keeps a slice waiting. There is one for each worker, within 1 GiB of memory and the arena's 4 GiB of addresses. A worker that is refused a loan is set up afresh after its event.

**Test.** `TestEveryWorkerCanBorrowASlotAndNoLoanKeepsASliceWaiting` and `TestAStragglerThatIsRefusedItsLoanIsSetUpAfresh`.

**Cost.** With the largest slices only four slots can be lent, so further stragglers each cost a set-up.

## The fifth straggler (T2)

The arena's 32-bit places allow only eight slots of the largest size, so no larger reserve could cure that. But a straggler needs only its own events.

**Fix.** A node whose reserve is too small has a *booth* of 10 MiB for each worker. Once as many slices are being read or lent as there are reserves, a worker that is slow to replace gets a copy of its events there, and so needs no loan.

**Tests.** `TestAStragglerBeyondTheLoansCostsNoSetUp`, `TestEventsInABoothGetTheSameOutcomes` and `TestEveryWorkerHasABoothIfTheSlicesAreTooLargeToLend`.

**Cost.** Such events are copied once more, under the pool's lock, which was not timed. The booths of each 50 workers take the addresses of one of the largest reserves, and they take memory once they have been used.

**What the first form broke.** The events that did not fit a booth were parked unjudged (the tester of the fix, by reading). They now stay with their slice: `TestAClaimThatOverfillsABoothLosesNoEvent`.
