# Blocks were freed although their tables lacked the policy's new columns

`weight_*` was added to `columns` after a run was copied. All its blocks were freed, and none of their tables had weights.

**Found by** the tester who followed up the review's suspects.

**Cause.** A destination's records were kept by URL alone.

**Fix.** The ledger stores each destination's shape of tables, and forgets its records when that changes. A mover makes every table again that is not on record. This needs site version 2.

**Test.** `TestCopiesCountOnlyForTheStorageAndTheColumnsThatTheyWereMadeFor` and `TestAMoverMakesTheTablesAgainThatAreNotOnRecord`.

**Cost.** A change of columns has every run from `from_run` on exported again. After a mover's death, the last few tables may be made twice.
