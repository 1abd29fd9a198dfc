# Large summaries took a gigabyte of a farm node's memory

**Found by** the tester of decisions and summaries.

**How it showed.** A stream kept a table of 4 MiB for 70 events. A farm node's own memory rose by 1,040 to 1,474 MiB, where the manual promises 32 MiB of a segment's summaries.

**Cause.** Only the time between judging and writing had a bound. Each chunk of the pipeline held the summaries of all its events until the chunk came back, and each lane kept its last ones. The writer then read back 64 events at once, whatever their size, and an archive task did the same.

**Fix.** No stage holds summaries by their number any more.

- A lane gives each summary to the task as soon as it has made it (`Case.KeepSummary`). The task keeps 16 MiB in memory, and the rest in its file.
- The writer's window halves until it fits, down to one event, and a parcel has at most 16 MiB of summaries. That also bounds a window of large whole events, which could have had 512 MiB.

**Tests.** `TestAHotStreamIsJudgedInBoundedMemory` has a case of large summaries, and its limit fell from 80 to 32 MiB. `TestAPipelineHoldsNoSummaryThatItsCallerKeeps` covers the pipeline. On three cores the tester's script showed a rise of 307 MiB before the fix, and of 72 to 105 MiB in six runs after it. That includes the collector's slack, the stores' buffers and two tasks.

**Cost.** A task whose events average over 256 KB reads up to 16 MiB in vain for each halving of its window, which happens at most six times unless the sizes change. Summaries go to the node's disk from 16 MiB on, in place of 32. Archiving a million small summaries took 1.62 to 1.67 s, and 1.64 to 1.65 s before, in three alternate runs each.
