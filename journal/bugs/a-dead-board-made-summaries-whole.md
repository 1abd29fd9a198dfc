# A dead board turned a stream of summaries into whole events

**Found by** [the trial of summaries](../checks/summaries.md). Its own case had been [cured](../keeping-summaries.md#two-costs-that-had-no-bound): with a silent board, a fill's archives had 51 to 107 KB a block, and 85 to 109 KB without. The case below was left.

**How it showed.** A stream kept a table whose algorithm, in C, calls `kestrel_fail` without board 5. When that board fell silent, a block's archive grew from 30 KB to 4,590 KB, and nothing ended that.

**Cause.** A kept table that fails sends its event whole to `debug`, and an incomplete event that would have been saved goes whole to quarantine. Failures on incomplete events switch no line off.

**Fix.** From site version 4 on, an incomplete event is cut down to its summary if all its lines have judged it, and only a kept table's failure would have saved it. The summary marks that table as failed, and has the others. The same fill's archives now have 26 KB. `audit` and `replay` accept both forms, since older blocks have the first.

**What is left.** If a line's own algorithm fails without the board, nobody knows whether the menu selects the event. Quarantine then keeps it whole, as the manual promises, with or without summaries. Only a mask ends that. A bound would have to drop events that the menu may have selected.

**Tests.** `TestAKeptTableThatFailsWithoutABoardQuarantinesNoWholeEvent` and `TestBeforeSiteVersionFourQuarantineKeepsAnEventWholeIfItsTableFails`. A fill with a silent board and a kept table that fails on 2% of the events passed its audit from the seed.

**Cost.** The other boards' fragments of such events are gone, as they are for the stream's other events. The `audit` of `52283076` takes such a summary for a violation.
