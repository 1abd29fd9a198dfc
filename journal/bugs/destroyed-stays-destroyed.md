# What was written off stayed destroyed

A file that was intact again stayed destroyed, and `scrub` went on failing after all data had come back.

**Found by** the testers of the stores and of the operator's tools.

**Cause.** Nothing ever read a copy of a destroyed segment again, so its mark of damage stayed. And a destroyed segment was never forgotten, even when it was only a stopgap archive of dead time that a fuller one had replaced.

**Fix.** After each of its inventories and each scrub, a store is told to read such copies again, and the all-clear waits for that. A destroyed result or old archive is forgotten on the proof on which an intact one is deleted.

**Tests.** `TestADestroyedArchiveComesBackOnceItsFileIsIntactAgain` and `TestADestroyedArchiveIsForgottenOnceAFullerOneHasReplacedIt`.

**Cost.** Those reads.
