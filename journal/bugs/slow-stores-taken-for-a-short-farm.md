# On a large site, slow stores were taken for a short farm, and the level fell

Stores that could just carry the top level cost 0.3 to 0.4 s of beam if the readouts had a small spill, and nothing if they had none.

**Found by** a sweep of the scheduler's rig, in search of B13 and B15. It needs over 90 readouts, and was not shown on real processes.

**Cause.** The stores counted as fully busy when a write took nearly so long that its builder stops: 426 ms with 480 readouts. But the dispatcher holds their queue to 250 ms, so they never looked over 60% busy.
A farm that was busier than that was named the bottleneck, and what the stores delivered became the farm's limit. By that limit the top four levels carried the same, so the lowest of them was taken, and the stores fell behind.

**Fix.** A write that takes as long as the queue that the dispatcher allows counts as the limit too (`storesBusy`).

**Test.** `TestStoresThatJustCarryTheTopLevelCauseNoDeadTime`, which was seen to fail.

**Cost.** With 480 readouts, the same write time now shows as 1.7 times the load on the stores. Parking unjudged stops at writes of 125 ms, and not 213 ms.
