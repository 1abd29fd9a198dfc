# A failed look counted as a loss (Z1)

**Found by** the tester of the readers and movers. One restart of a mover, one pause, or an unmount of 4 s raised `destination_lost_files` with every file intact. The site then freed 4 of 37 blocks, and would have filled its stores.

**Cause.** Over a dozen checks could declare a loss, and only the roll call looked twice. A bare mount point looks like a folder that has lost everything. And a new turn made every table again that control had yet to hear of, so the sizes that a freer or a paused mover remembered were outdated.

**Fix.** A check's `LossError` is now a suspicion, and `verify.Confirm` alone lets it stand. It checks the lock or the mark, looks for a missing file again, reads the manifest afresh, and checks the lock or mark once more. Freeing pauses from the failed look on, even for a batch that has passed its checks, which is sooner than before. A manifest names its tables' recipe, and they are made again only if that differs. A mover also checks the mark once it has the lock, so that it cannot fill a bare mount point.

**Options that were weighed.**

- The first plan had control ignore losses from earlier turns. But a successor checks only sizes, so an altered file that the ousted mover had read would have gone unreported. `Confirm` rests on the manifest and not on the turn, so it outlasts the turn, and control still takes its verdict from any mover.
- The first version read every file again, and cleared it if it read well. An existing test, with a sector that fails once, showed that this would have excused failing storage. Only absence now gets a second look.
- A suspicion could have waited for as long as its destination was down. It stands after 15 s instead, unless the look itself hangs.

**Tests.** `TestOnlyEvidenceClearsASuspicion`, `TestAMoverReportsAMissingFileButNoMissingMount`, `TestAMoverWritesNothingToABareMountPoint`, `TestAFileThatWasOnceMisreadIsNotClearedByReadingWell`, `TestAListedTableIsMadeAgainOnlyForAnotherRecipe` and `TestASuspicionPausesFreeingEvenOfABatchThatHasBeenChecked`. `TestMovers` now fails on any loss at a destination that was not harmed, which seed 94 did with `Confirm` taken out. Its movers still make no tables, and a paused one still touches its files, so only the scripts show those cases whole.

**Cost.** A suspicion takes two looks at the lock or mark and at most one reading of the manifest before control hears of it. Each attempt lists the marks once more. Before site version 4, a new turn still makes the unrecorded tables again.

## What its tester found

The fix had a regression. If the mount went away just after wrong bytes had been read from an only copy, the suspicion was dropped, and up to 273 more blocks were freed there once it was back. A bare mount point explains only a missing file, so a misreading now stands. `TestWrongBytesAreNotForgottenWhenTheMountGoesAway` shows it. A file that is truly missing while the mount is away too is found by the next pass.

A mount that hung after the wrong bytes kept the loss from being reported at all, and a successor freed 655 blocks. That bug was old. Wrong bytes in an only copy now count at once, with no second look (`TestWrongBytesInAnOnlyCopyNeedNoSecondLook`). That was not enough, since the check went on to read its other files. It now stops at the first misreading, which only the tester's script shows. A second look at any other file could still hang with its mount, until [a later fix](a-hung-mount-held-up-a-loss.md).
