# A put succeeded without restoring a payload

With all of a payload's files deleted, `conditions put` sent nothing, or only the pieces that some node had tried to read.

**Found by** an earlier trial of calibration, and repeated by the tester of the leads.

**Cause.** Control answered from its records, which learn of a loss only when somebody reads the file.

**Fix.** A put of a release or payload counts only the copies that their stores have written or read since it began. Control asks for those reads, and lists as missing whatever two racks have not vouched for within 8 s. No message changed, so older stores and clients take part.

**Test.** `TestAPutSendsJustWhatTheStoresCannotRead`.

**Cost.** A put waits for the stores to read the pieces that it does not send.
