# A write that landed late put a freed run's first manifest back

A gateway held the first write of `manifest.json` until the transfer had repeated it, freed the run and ended. `events --from` then gave 0 of 74 events.

**Found by** the tester of the operator's tools, with `operator4/late_write_replaces_the_manifest.py`.

**Cause.** Only the lock was written conditionally.

**Fix.** So is the manifest, on the version that was there before the lock was checked. That also fences a writer that has been replaced.

**Test.** `TestAWriteOfTheManifestThatLandsLateIsRefused`.

**Cost.** One more request for each write of the manifest.
