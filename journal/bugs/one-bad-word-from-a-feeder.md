# One bad word from a feeder cost far more than itself

A wrong mark on lanes, a counter that ran ahead or stood still, or one flipped bit given to a feeder library, cost a block or the rest of the fill.

**Found by** the testers of feeders and of the clients.

**Cause.** Marks on lanes were never doubted. A boundary that went back was passed over, and all later marks lacked it. The lowest ID of all lanes counted, however long it stood. The libraries took any jump ahead, and refused all that followed.

**Fix.** A mark is doubted against all lanes of its boards. Boundaries that went back begin at the head once the counter reaches it. A lane whose IDs stand still while another has events is waited for like a late one, then left out, and told. The libraries hold an event that jumps until the next shows whether it is right.

**Test.** `resend_test.go` in `internal/readout/feed`, `TestOneEventWhoseIDOrTimeJumpsAheadCostsOnlyItself`, and the C header's check `jump`.

**Cost.** A mark on lanes can wait for the next message. On a site's only readout, the IDs that a counter skipped are dead time, and that is final. So it takes nothing until the corrected counter has passed them, and after a large jump only a new fill helps.

**Why the only readout's jump is a stated limit.** Once an event and a mark agree on the jump, it looks like a true jump of the trigger's counter, and nobody can outvote it. The IDs before it then become dead time in a block whose range is final. The true events come later with those same IDs and the times of later blocks, and an ID is part of its fragment's checksum, so they cannot be renumbered. Only a new fill gives them a place. `TestACorrectedCounterIsRefusedUntilItHasPassedItsJump` shows it.
