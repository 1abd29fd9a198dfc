# A sound store was refused over its notes

**Found by** the tester of [the stores' proofs](a-missing-note-counted-as-proof.md), which had caused all four cases.

| Case | Cause | Fix and test |
|---|---|---|
| A store whose name differs from its place's number stayed refused, however often its note was removed | It settled its place before it changed its number, and again after. The first time wrote the note again | It settles only under its own number. `TestARemovedNoteCountsThoughTheStoreMustChangeItsNumber` |
| After an upgrade, stores that had once had other addresses refused their folders | They adopted a stale second note of the former address | A place that has its first note adopts none. `TestAPlaceThatHasItsNoteTakesNoneOfAFormerAddress` |
| A new machine did not format its blank disk | `Past` adopts the note of any machine that has left the site file | A note names its machine by a hash of `/etc/machine-id`. Another machine's is not adopted, if other listed machines use the folder too. `TestANewMachineLeavesTheNoteOfARemovedOneInASharedFolder` |
| A store at a new address, which was rightly refused, changed its number 579 times in 10 s | `reportMissing` gets a new number from control, `Check` finds no note under that name, and the label sends the store back with no rest | A refused folder keeps its name, and so its notes. `TestARefusedFolderKeepsItsNameAtANewAddress` |

The third fix adds a key to the note, which the previous program ignores. The others cost nothing.

**The new machine.** An ID alone would not do: a container can get a new one with its new address, and would then format the mount point of its late disk. That can still happen if such containers share a folder of notes. Machines with no ID, or with the same one, still adopt the note and need `kestrel disk format`. On real processes, with an ID for each store, the new machine reported `store_disk_missing` before the fix, and now formats its disk.

**The changes of number.** The cause was that the folder was renamed after each new number. On real processes the store changed its number 1,260 and 1,328 times in 10 s, and now does so once. It is then like a store whose disk is late at a new address. If control's site file has that address, `store_disk_missing` names a new number. If not, the store shows only as silent. Once `KESTREL_NOTES` is set, it runs under its own number, and the new one leaves the status.
