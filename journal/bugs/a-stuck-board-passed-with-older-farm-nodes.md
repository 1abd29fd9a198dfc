# A stuck board passed with older farm nodes

**Found by** the tester of the good list, at `80f17e2e`. Control had been upgraded and the farm had not. A board stood still for 5 s in a backlog, and its blocks were good.

**Cause.** The older program takes about one sample from each block of a backlog, and compares it with one from seconds before. The new leader counted any record of that program as full evidence.

**Fix.** Its records meet [the same rule](../good-only-on-evidence.md#comparisons-not-samples) as all others, and a comparison across more than a step counts for nothing.

**Test.** `TestSamplesVouchOnlyForTheBoardsThatTheyCompare`.

**Cost.** Until the farm is upgraded, a backlog, a thin beam or a beam in trains can leave sound blocks unchecked.
