# A sound store was refused over its notes

**Found by** the tester of [the stores' proofs](a-missing-note-counted-as-proof.md), which had caused all four cases.

| Case | Cause | Fix and test |
|---|---|---|
| A store whose name differs from its place's number stayed refused, however often its note was removed | It settled its place before it changed its number, and again after. The first time wrote the note again | It settles only under its own number. `TestARemovedNoteCountsThoughTheStoreMustChangeItsNumber` |
| After an upgrade, stores that had once had other addresses refused their folders | They adopted a stale second note of the former address | A place that has its first note adopts none. `TestAPlaceThatHasItsNoteTakesNoneOfAFormerAddress` |
| A new machine did not format its blank disk | `Past` adopts the note of any machine that has left the site file | Open. A blank place has no label by which to tell that from a machine with a new address and a late disk |
| A store at a new address, which was rightly refused, changed its number 579 times in 10 s | `reportMissing` gets a new number from control, `Check` finds no note under that name, and the label sends the store back with no rest | Open |

Neither fix costs anything.
