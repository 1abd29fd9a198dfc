# A builder that was paused between its two writes could release a result with one copy

One store acknowledged the first parcel of a segment, and the builder was paused before it sent that to the other. The first store lost its disk, and the sweep found nothing to copy.
When the builder woke, the second store acknowledged too, and the events were released. The all-clear stood, and a verdict that lacks boards no longer waited for that store's rack.

**Found by** the tester of the ledger's fixes, by reading. It was shown with a real store and a scripted writer, and not on a whole site.

**Cause.** A round waits for the open segments that have data, but not for empty ones, which a writer may keep for ever. The sweep covered those only by beginning 0.8 s late.

**Fix.** A sweep's rounds come with a *fence*: a segment that is still empty then refuses its first parcel. The writer sends it to a new pair of stores. A pair is used only once both its files exist, so every pair that had the lost store is now either offered or refused.

**Tests.** `TestAfterAFenceOnlyANewSegmentTakesAFirstParcel` and `TestOnlyTheRoundsOfASweepFenceWritersOff`.

**Cost.** After a sweep, an idle builder writes its first parcel twice. A store's orders have one more field.

**Not chosen.** Fencing every round is simpler, but rounds never stop under overload, and each would break some new pairs. A limit on the age of the first acknowledgement would confirm nothing on a slow disk.
