# Losing two stores hid whole runs

The two stores that kept the ledger's mirror also had every manifest, so their loss made every filed block unreadable, while `run list` showed no damage.

**Found by** the testers of the stores and of the operator's tools: 146 of 148 saved events could not be read, though 2 had lost both copies.

**Cause.** A manifest is the only record of its blocks, and had one copy in each rack.

**Fix.** Repair gives every store a copy of every manifest, those of earlier releases too. If all copies are lost anyway, the blocks count as damaged, and `scrub` fails instead of waiting.
Rebuilding a manifest from the archives was not chosen, since they do not say where a freed block went.

**Tests.** `TestTheLossOfStoresCostsOnlyTheBlocksThatHadNoOtherCopy` and `TestBlocksWhoseManifestIsDestroyedCountAsDamaged`.
The first passed without the fix as first written, having guessed wrongly which stores held the manifests. It now tries every choice of one store in each rack.

**Cost.** About 500 KB on each store for every 4,096 blocks. A new manifest reaches two more stores a second.
