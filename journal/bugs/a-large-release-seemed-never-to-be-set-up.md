# A release of 1 GiB seemed never to be set up (Z8)

**Found by** [the check of releases](../checks/releases-and-old-copies.md#not-shown), which gave up after 60 s on crowded cores.

**Repeated** at the first try, with two farm nodes and six busy loops on one core, and no beam. The release was set up after 12 minutes, and then decided 3,751 events, which passed their audit.

| Step | Time |
|---|---|
| Fetching, at a steady 2.1 MB/s | 530 s |
| Checking the copy | 90 s |
| Verifying it in memory | 15 s |
| Checking the copy again, for the engine that runs the release's sample | 85 s |

**Cause.** On cores that are over 85% busy, a node spends [only a twentieth of its time](../storing-and-distributing-releases.md#resting-during-the-check-as-well) on a release. That time is by the clock, so it includes waiting for a processor and for the stores. Each node got 2.5% of the core. So this is the known issue of a large release on a busy farm. The first trial's logs are gone, so that it had the same cause is likely, and not proved.

**Wrong guess.** No deadline began the work again. Each node wrote the release's bytes once. By reading, a fetch belongs to its engine and outlives the calls that wait for it, and the only patience is for a segment that no store gives.

**Not changed.** A node could make haste between fills. But hundreds of nodes may share a machine, and a backlog may still be being built, and neither could be tried at scale. The issue stays open, with [its test](../../internal/releasestore/openbugs_test.go).
