# Keeping is the default

## The problem

The ledger's comments said that nothing is deleted without proof. In five places the code deleted unless it found a reason to keep.

| Place | What stood in for proof | How we knew |
|---|---|---|
| Surplus copies | A name in a returning store's inventory | On real processes, a store returned with damage inside its files. Sound copies were deleted, and the next disk's loss destroyed 33 and 48 released events in two runs |
| A buffer segment that loses | Its IDs were claimed | In the ledger's rig, a parked winner whose record was missing was deleted from both stores as a loser to itself |
| A result with no record | No part lacked an archive. The zero value of `proof` was `proven` | A file with no verdicts was deleted from both stores |
| A manifest with no record | No later manifest was in danger | By reading: it was deleted unread |
| A damaged file with no record | All fills had drained | By reading |

Only the first could lose data at the time. The others would as soon as the backlog is paged out of memory, or stores hold new kinds of file.

## Surplus copies

An offer now says whether the store's present process has written or verified the file. Before a copy is deleted, the two that stay are verified by an ordinary copy order, which also mends a damaged one.

The other option was to keep the two copies that repair had made, and to delete the returning store's. That reads nothing. But it undoes the fix in `bugs/repair-between-fills-keeps-the-room.md`, and the older of the two copies may be unread as well. We did not build it.
The cost of the choice is that up to two copies of each repaired segment are read once more.

That cost was at first too high. In the model of production, where a store stops every two minutes and makes one copy a second, 150 to 580 chores were always pending, and the fills were never filed.
Copies that had been ordered during a store's absence were still made after its return, and the fullest stores did most of the verifying. Such orders are now withdrawn, and an archive is verified on the stores that are least busy.

## Losers

A parked segment's record does not list its IDs, so that millions of records stay small. We weighed three ways of naming a parked winner, and built only the last.

| Option | Why, or why not |
|---|---|
| List the IDs in the record | Builders' slices interleave, so a record would grow by many ranges |
| Keep every loser until stage two has judged its IDs | Simple, but with a backlog of days the losers would take buffer room for days |
| Each open block remembers the union of the IDs that this leader has seen parked, and forgets it when any of the block's records goes | The union is one range once the block is claimed. Only losers to an earlier leader's claims, or in a block that stage two has begun, wait for stage two |

A first version failed a test of suspects. After a change of leader, a judged buffer segment stayed, because its result leaves the suspects undecided. The checksum of the IDs in a record now names the winner too, if it matches exactly.

## Manifests and damaged files

A manifest with no record is now read, and is deleted only if the ledger has the blocks that it lists. The first version left manifests behind in 6 of 40 random schedules, because it kept asking a store that no longer had the file.
Only stores whose present process has offered the file are asked now.

A damaged file with no record cannot simply stay, since its store would report it in every call and count it against the buffer. The store renames it. Nothing removes such files but an operator.

## Fields that the leader does not know

A leader used to drop an unknown field when it next saved the record, and some fields forbid a deletion. It now refuses a record of the present format version that has one. Carrying the field along was the other option,
but the leader would still have deleted files without obeying it. So a field can be added or dropped only together with a new format version.
