# A calibrator could fill the stores

Payloads are never deleted, and nothing limited how many a job stored. A job in a loop could have left no room for events.

**Found by** the review of what the manual already admitted.

**Cause.** A store took a calibrator's segments as it takes archives, down to its last byte.

**Fix.** A store refuses a calibrator once releases and payloads fill a quarter of its disk, or half of its reserve is gone. Each segment counts for 16 KiB more, which bounds their number too.

**Test.** `TestCalibratorsLeaveMostOfTheDiskToEvents`.

**Cost.** Releases count toward the quarter, since a store cannot tell them from payloads. Beyond it, only an operator can store a payload.

**What was dropped.** Keeping the whole reserve from calibrators could refuse the very payload that a full buffer waits for.
