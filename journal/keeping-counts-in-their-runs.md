# Keeping counts in their runs

## The problem

Testers found histograms that counted [in another run](bugs/histograms-counted-in-another-run.md), [twice](bugs/a-new-leader-counted-a-report-again.md) or [not at all](bugs/a-restarted-farm-lost-counts.md), and whose saves [filled control's memory](bugs/saved-histograms-filled-controls-memory.md). Each came from a bound that had been met by giving up what a count was of. The options below were weighed by reading, and only the chosen ones were built.

## On a farm node

A node knows fills and blocks, and only control knows runs. A block's counts can take 4 MB, and a backlog can bring a node thousands of blocks between two reports.

| Option | Why not |
|---|---|
| Let counts travel with results | That would make them exact, but would put them in every segment and commit, and a histogram could then delay a decision |
| Report early when 32 blocks are held | A report can wait 4 s for its save, so a fast backlog would still overflow |
| Encode the blocks that were used longest ago | Encoding looks at every cell, under the lock that stage one needs |
| Wait until the ledger has each block | Blocks can be 20 s long, and counts are promised within 2 s |
| List a block's entries until they outnumber its cells | Chosen. The memory and time follow the entries, which the budget bounds |

A block of the open fill is final before the ledger has it, because `run next` and a stop take effect at blocks that the beam has yet to reach. Only the blocks past a stop, and the IDs past an ended fill, must wait.

I had first meant to go by blocks alone. But a late run's first block has the same mark as the last block of the run before it, so known blocks go by ID, and stage two keeps its tasks apart.

## In control

| Option | Why not |
|---|---|
| Only compress a run's record | That cures shared edges. Each earlier form's counts would still be in every save, so their number would need its low bound |
| Save less often as the record grows | A node sends no report while the last is unanswered, so its counts would come minutes late |
| One record for each histogram | 1,500 runs of 200 would make 300,000 keys, which every compaction walks |
| One page for each edit | A page would be written whole for as long as any one of its histograms was filled |
| Pages of bounded size | Chosen. A save writes at most 32,000 idle cells beside each histogram that is filled |

A menu with a count in each of its 500,000 bins still adds a megabyte or so to the quorum's commits every 4 s.
