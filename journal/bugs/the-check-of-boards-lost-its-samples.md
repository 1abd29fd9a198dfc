# The check of the boards lost its samples

[Repeated restarts of control](../checks/the-record.md#open) left 206 sound blocks `unchecked` on four sites.

**Causes.** The check reads blocks in order, and can be any time behind the beam. Each of the following lost the samples that waited meanwhile.

| Cause | Sound blocks lost in its test |
|---|---|
| A farm node dropped a record 20 s after delivering it, read or not. Leaders that came every 3 s never read any | 37 |
| The same, when one block was built late and the leader then changed once | 39 |
| After a power cut, the check waited 10 s for the samples that the cut had destroyed, and began that wait again after each cut in the network. A second power cut took all that waited behind them | 9 |

From reading, there was a fourth. A node sent its records again when the orders changed, but a new leader gives new orders only once enough stores have answered.

**Fix.** A heartbeat says which records the node keeps. If the leader lacks some, or the node asks, the reply has a receipt with the first missing record and the committed progress of the check. The node drops only what that covers. The check waits for a block without samples only while some farm node is unheard.

**On real processes,** control was killed ten times, 4 s apart. That left 33 of the first 126 blocks out of the good list at `82cfcf6f`, and none with the fix.

**Rejected on paper.** A longer time to keep records only moves the limit. Holding each receipt until the next commit would make the farm seem silent whenever control's disk is slow.

**Cost.** Each farm node gets a small reply every 10 s. Samples are still kept in memory alone, so if control and the whole farm restart together, the blocks that had yet to be read stay `unchecked`.

**Tests.** `TestNoSampleIsLostWhileLeadersComeAndGoTooFastToReadIt` and the two after it in `internal/monitor/stuck`, which failed without the fix.

**A new leader without the usual rates.** CI then showed blocks as good in which a board was stuck (`TestTheBlocksOfAStuckBoardAreNotGood`). The monitor stores the boards' rates only now and then, and the package's tests had stubbed them. A leader that took over before the first were stored saw one last change of the board, and took it for a quiet one, which holds up no block and is never overdue. Farm nodes already send a new leader at least the last 20 s of samples, so the check now learns the rates from those too. `TestANewLeaderThatLacksTheUsualRatesStillFindsABoardThatHasJustStuck` failed without that. That this was the cause in CI is inferred, since the real run was not repeated to the failure.
