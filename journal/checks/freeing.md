# A check of freeing and of lifecycle rules

Small sites of real processes ran for about 12 minutes, with SeaweedFS and a stand-in S3 server.

## What held

- Rules by size and by prefix that were added in mid-run, rules that the keys may not read, and a new mover amid expired files. A rule that covered one run at the first destination stopped the freeing of that run alone. The loss of an only copy was reported although a rule covered it.
- `--follow --free` through outages of control of 3, 8 and 25 s, and a pause of 20 s.
- A site that went from `b2c413b` to `e605018` and on, with old and new movers and control mixed, and a step back. With real boards it went on freeing. With a synthetic run of site version 1 it stopped, until `from_run` was set.
- Each of `e605018` and this version read, resumed and freed into what the other had written.

## What was found and fixed

- **A rule excused a second copy that was lost at once.** A bucket with a rule of ten years was wiped 3 s after a run, and the site freed that run with one copy and no alarm. `e605018` had stopped. No file is older than its run, so the run's start now shows whether a rule can have acted. The only copy was never at risk. A bucket can still lose other runs early with no alarm, as the manual says.
- **With part of `/sys` hidden, events were freed into a deleted disk image.** An empty `/sys/dev/block` or `/sys/devices/virtual/block` passed for a plain disk.
- **With no `/sys` at all, a plain disk was refused,** which `e605018` had accepted. `/proc/partitions` now names the device.

The second reading of `transfer --free` [costs about a fifth more time](../one-answer-before-freeing.md#what-was-dropped). It stays, because nothing else finds a file that changes between its copy and its freeing, which can be hours apart.

## Changed tests

| Test | Verdict |
|---|---|
| The random faults, and `TestAFreerFreesNothingUnlessEveryDestinationStillHasIt` | As strict. A mover's check ignored notes before, and without them it must find each loss by itself |
| `TestAFreerFreesNothingBesideALostOnlyCopy` | As strict. It fails without the first look at all the run's only copies |
| The tests of the lock's renewal and of the full check's age | Each fails when its fix is taken out |
| The two tests of a second copy that has expired, in `retention_test.go` | They let a rule of one day delete files that were seconds old, which is the first bug above. Their runs are now a day old, and a new test demands a loss at 22 hours |
