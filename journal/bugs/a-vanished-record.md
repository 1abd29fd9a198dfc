# A record that had vanished before the upgrade cost its parked events

If a segment's record was missing from an earlier release's database, the segment was offered again, lost to its own claim, and was deleted.

**Found by** the fixer of [one bad control disk](one-bad-control-disk-spreads.md).

**Cause.** A claimed ID was taken as proof that its winner is on record. The database's sum guards that, but an earlier release's has none.

**Fix.** In a fill that an earlier release has stored, a loser is deleted only once the winner's verdict is in a result or an archive (`unaccounted.go`).
If stage two has judged all of the fill, and no record has a claimed ID, that ID is free again, and the segment wins it. A block that has closed without it opens again.

**Tests.** `unaccounted_test.go`.

**What failed.** At first this held for every fill. Losers then lingered after each change of leader, for no gain where there is a sum.

**Cost.** In those fills a loser stays until its block is judged.
