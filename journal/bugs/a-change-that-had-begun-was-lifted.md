# A mask or menu that had begun was lifted again

A dispatcher built five events under a new mask, the next two under the old one, and the rest under the new one.

**Found by** the simulation, in seed 200943 at `e1becc8`.

**Cause.** A readout led for a moment during a partition. It could not know that the dispatcher had begun the mask in time, so it had the ledger record the mask as late.
The dispatcher got that record with its next orders, and took it for a new beginning.

**Fix.** A change stays where the dispatcher has begun it, wherever the record moves it. The record is then a bound, as it is after any takeover.

**Test.** `TestAChangeThatHasBegunStaysWhenAnotherDispatcherHasItRecordedAsLate`.

**Cost.** None.
