# Freeing interrupted the mending of a manifest

**Found by** `TestMovers`, with seed 241 in about one run of 150, when it was run for more seeds than CI has. No block was freed for two minutes after a manifest had been altered.

**Cause.** Writing a damaged manifest afresh reads every file back. The operator trusted the destination before that had ended, so freeing began, found the same damage, and stopped the attempt that was mending it. With an operator who always answers sooner than the mending takes, it never ended.

**Fix.** The loss is recorded again, but an attempt that has yet to write its first manifest is left to do so.

**Test.** `TestFindingADamagedManifestAgainDoesNotInterruptItsMending`.
