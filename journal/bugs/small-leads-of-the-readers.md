# Small wrong answers: open secrets, a scraper that has gone, and destroyed events in copies

`site check` passed with `authority.key` or `web.pem` readable by all. `credentials_expiring` named a scraper that had long stopped calling. A raw header lacked `destroyed_events`. Read from an unfinished transfer, the destroyed part of a block was plain dead time, so `events` and `replay` did not fail.

**Found by** the testers of the readers and of the guards, as leads.

**Cause.** The check opened only the files of one role. Control never forgot a certificate that it had seen. The header was made from one setting's counts, and that figure is the block's. An unfinished manifest had no block's record.

**Fix.** `site check` looks at every secret in the folder. A scraper is forgotten a day after its last call. A block's first raw file has the figure. Any manifest has the record of a block that has lost results.

**Tests.** `TestEverySecretInAFolderIsCheckedForItsMode`, `TestAScraperThatHasStoppedCallingIsForgotten`, `TestARawHeaderCountsTheDestroyedEvents`, `TestAnUnfinishedCopySaysThatPartOfABlockWasDestroyed`.

**Cost.** None.
