# `node retire` lost last copies, or stopped all writing

Retiring a store that had been written off returned at once with last copies still on it, and retiring one while another rack was down left nothing writable.

**Found by** the testers of the operator's tools (11 to 24 of 74 saved events lost) and of the stores (8,021 events of dead time in 15 s).

**Cause.** A written-off store has nothing on record and is not live, which passed for empty. The guard on racks counted stores by their standing, and not by whether they take writes.

**Fix.** Both are refused, with the way on. A store that is taken back is not empty until it has offered all that it holds, nor is a live one that holds a kept segment.

**Tests.** `TestAStoreThatWasWrittenOffIsRetiredOnlyOnceItHasSaidWhatItHolds` and `TestAStoreIsNotRetiredIfThatWouldStopAllWriting`.

**Cost.** None in speed.
