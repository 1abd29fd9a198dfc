# After a takeover, a run's record put its masks where they were not

A board was unmasked while a readout was cut off, and the dispatcher changed. The decisions were as ordered, but the record said that the mask and the unmask had both begun thousands of IDs later.

**Found by** the tester of the record: `takeover_falsifies_mask_record.py`.

**Cause.** The new dispatcher reported where *it* began the unmask, but its predecessor's results won. A start could only move later, so the ledger explained those results by delaying the earlier mask too.

**Fix.** Results that have the mask of a later change, which was already due, move that change back (`earlymask.go`). They move it only as far as no closed result contradicts, and never delay an earlier change. `history` says `mask corrected`.

**Test.** `TestAMaskOnRecordFollowsTheResultsOfTheFirstDispatcher`.

**Cost.** None found. Where two dispatchers' results alternate, the record has the ID from which all agree; each decision has its own mask.

## Masks that could have reached back

**Found by** that fix's tester, in whose record 444 events had a mask before its recorded start, and by the simulation, where events kept a mask that the record had ended.

**Cause.** The ledger passed over all results whose mask a later change could have reached back with, and all those before a fill's first change. So it corrected no mask that had begun in time, and missed a late unmask if the board was masked again afterwards.

**Fix.** Any results that have the mask of a change which was due move it back. And a mask reaches back only with a verdict that is not firm, so the ledger notes those IDs at their claim, and passes over no others (`coveredmask.go`).

**Tests.** `coveredmask_test.go`.

**Cost.** A fill's record has one more set, which is empty once the blocks before its last mask have closed.

**Later.** [A simpler rule](../decisions-are-the-record.md) has since dealt with what was left open here.
