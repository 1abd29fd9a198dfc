# `recover --lose-data` listed runs that never existed

A site took runs 400000 and 400500 and lost the second. `run list` then showed 500 lost runs.

**Found by** the tester of control.

**Cause.** The recovery took the runs' numbers to be consecutive.

**Fix.** A run is recorded as lost only if a node names it. The numbers before it are skipped, and the alarm and the history say that any run among them is lost too.

**Test.** `TestARecoveryListsAsLostOnlyTheRunsThatANodeNames`.

**Cost.** If several runs are lost, `run list` may show only the newest. The others' files are kept all the same.
