# A spare store blocked the end of a fill

**Found by** a tester, on real processes. One rack died, a spare store joined in a new rack, and `run stop` hung.

**Cause.** A fill may end without one rack only if no store elsewhere can have lost its results. Every new process of a store counted as such a loss, even the store's very first. Only a sweep of all racks clears that.

**Fix.** The process on whose call control first tells builders of a store has lost nothing. A restart also casts doubt only on the fills whose lists had the store, which covers a spare that was switched off when the fill began.

**A wrong guess.** Excusing every store with no recorded process is not safe. Builders hear of a store as soon as it asks to format its disk, which is before its process is recorded.

**Tests.** `TestAFillEndsWithASpareStoreInPlaceOfALostRack` and `TestAFillEndsWithALostRackAfterAStoreThatItBeganWithoutHasStarted`.

**Cost.** None. The fill still waits for the lost rack, or for `node absent`, if the spare restarts, or if the leader changes between the spare's first two calls.
