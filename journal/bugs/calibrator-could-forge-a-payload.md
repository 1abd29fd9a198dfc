# A calibrator could forge a payload that no answering store had

An index could claim one payload's hash and list other pieces. No node would have judged with those, but the real payload could then be neither stored nor fetched.

**Found by** the developer who stopped calibrators from overwriting releases.

**Cause.** A store checked that an anchor pointed to an index of the right payload, and not that the pieces made up that payload.

**Fix.** The store reads the pieces, hashes them, and takes only the anchor that an honest writer would send. The writer sends the anchor once all else is sealed, and waits a second longer for each 4 MiB.

**Test.** `TestACalibratorCannotStoreOtherBytesAsAPayloadThatNoStoreHas`.

**Cost.** Two stores each read a calibrator's whole payload. A job that runs `b2c413b` waits only 10 s for that, so it may need upgrading for a very large payload.

## A false list of segments

**Found by** reading. Control took the caller's word for the list of a payload's segments. A false list changed no byte, but could pass a payload for safe, and hide a lost piece from `payload_lost`. The first list also stayed for good.

**Fix.** Control reads the anchor and the index from the stores, and accepts only the list that they give. That list replaces any other, so storing a payload again mends its record. Releases are left as they were, since only operators store those.

**Tests.** `TestAPayloadIsNotRecordedOnItsCallersWord` and `TestAPayloadsSegmentsMustBeThoseOfItsIndex`.

**Cost.** Two small reads for each payload. Control must reach the stores' port for readers, as it must to try a move.
