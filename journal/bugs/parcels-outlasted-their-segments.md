# A stop never ended, because parcels outlasted their segments

The stores' ports had twice the speed that the beam needs. After an outage of the farm, a backlog of 56 MB had not drained in 60 s, although 330 MB had gone to the stores.

**Found by** the tester of the live path at its limits.

**Cause.** A store ended a segment 2.55 s after its first byte, even in the middle of a parcel that was arriving steadily, and the writer sent the parcel again from its start. Two things made it worse. Slices of spilled events were as large as a builder could take, however slow the stores were. The dispatcher also hedged such a slice whenever any later one had finished, however small, and probed one every 2 s.

**Fix.** [Work that advances is not begun again](../work-that-advances.md). That entry has the rules, the other deadlines that had the same mistake, and the measurements.

**Tests.** `TestParcelsThatOutlastTheirSegmentsAreConfirmed`, `TestASegmentOutlivesItsLifeOnlyForAFirstParcelThatIsArriving`, `TestAPutEndsAlthoughEveryStoreIsSlow`, `TestSendWaitsForAPeerOnlyWhileItTakesBytes` and `TestABacklogDrainsThroughSlowStoresAndIsWrittenAboutOnce` fail on the old code. `TestALinkIsDroppedOnlyIfItsPieceMakesNoHeadwayOrIsNotNeeded` covers fetches. `TestAParcelLeavesAStoreThatTricklesAtTheEndOfTheSegmentsLife` and `TestAParcelStaysOnceAllStoresHaveProvedAsSlow` bound what a slow store costs.

**What failed.** Mending only the store and the writer ended the stop after 40 s, but under beam the site still never caught up.

**Cost.** While parcels take over a second, each has a segment of its own. A large spilled slice on a builder that cannot reach the stores is hedged later than before. No format or message has changed.
