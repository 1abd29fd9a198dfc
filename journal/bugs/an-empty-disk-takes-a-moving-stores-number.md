# An empty disk took the number of a store that was moving

One edit of the site file gave a store a new host, and added or replaced another. The empty machine started first, and the real disk was shut out as an older copy.

**Found by** the third tester of the operator's tools, with `empty_store_takes_a_moving_ones_number.py` and `new_store_takes_a_moving_ones_number.py`. Nothing could be read, and an operator who followed the alarm lost up to 28 of 134 saved events.

**Cause.** An entry with a new address got the record whose number equals its place. That is a guess, and an empty disk, which cannot confirm it, made it final.

**Fix.** An empty disk gets the guessed number only if every other listed store has called from its address, so that no listed disk can still bring that number. Otherwise it gets a new one,
and the guessed store is again expected at its old address and rack, which its record now keeps (`left`). No guess is made for a record of an earlier release, which may be that of a store that joined.

**Tests.** `TestAnEmptyDiskNeverTakesTheNumberOfAStoreThatIsMoving`, `TestANewEntryNeverTakesTheNumberOfAStoreThatJoinedAnEarlierRelease`.

**Cost.** If a dead store is replaced under a new host name in the same edit as another new host, or as the upgrade, it can stay as a silent member until `kestrel node absent`.

**Not taken.** Renumbering a holder that has already taken parcels, which would change a number that records of copies use.
