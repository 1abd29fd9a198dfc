# After a takeover, a run's record put its masks where they were not

A board was unmasked while a readout was cut off, and the dispatcher changed. The decisions were as ordered, but the record said that the mask and the unmask had both begun thousands of IDs later.

**Found by** the tester of the record: `takeover_falsifies_mask_record.py`.

**Cause.** The new dispatcher reported where *it* began the unmask, but its predecessor's results won. A start could only move later, so the ledger explained those results by delaying the earlier mask too.

**Fix.** Results that have the mask of a later change, which was already due, move that change back (`earlymask.go`). They move it only as far as no closed result contradicts, and never delay an earlier change. `history` says `mask corrected`.

**Test.** `TestAMaskOnRecordFollowsTheResultsOfTheFirstDispatcher`.

**Cost.** None found. Where two dispatchers' results alternate, the record has the ID from which all agree; each decision has its own mask.

**Still open.** In one record of the fix's tester (seed 102 of `check_all.py`), 444 events had a mask before its recorded start. By reading, results whose mask could have reached back are skipped, so only the record of an unmask is corrected. One rerun held.
