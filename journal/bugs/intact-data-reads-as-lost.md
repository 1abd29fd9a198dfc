# Intact data reads as lost

Over a slow link, beside `transfer --free` or beside a stalled reader, reads of intact data failed, and `audit` reported violations.

**Found by** the testers of the readers and of the guards (N65).

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A piece of 512 KiB had one deadline at each end, while eight or more shared the link | Each end's deadline is for the next 64 KiB |
| A store held one of 16 tokens for users' reads while it wrote to the socket | The token covers only the disk. A stalled connection holds one buffer, which is less than its socket holds already |
| `audit` listed blocks once, and took a failed read for a violation | A block with any trouble is looked up again, and audited afresh if it has moved. A freed block's destination counts as a place |
| A store's silence was reported like a bad copy | It is `ErrUnanswered`. The audit does the rest, says that it is unfinished, and fails with no violation |

**Tests.** `TestABlockThatMovesMeanwhileIsAuditedWhereItIsNow`, `TestAStoreThatDoesNotAnswerLeavesTheAuditUnfinishedAndViolatesNothing`,
`TestASlowReplyIsHeardOut` and `TestStalledReadersHoldUpNoOther`.

**Cost.** A store that trickles can hold a read for 3 s for each 64 KiB, and not for 3 s in all.
