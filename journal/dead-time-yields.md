# Dead time never claims an ID

## The problem

A `damaged` block of a finished run could change, and nothing told those who had exported it. A tester reproduced it with a readout that failed twice around a stop: a block with 1,851 dead IDs became `complete`.

That was the last of a series. Three mechanisms decided whether a result might replace dead time: stores that returned after a write-off and the segments that they brought back;
blocks in doubt; and shaken blocks, with epochs in every segment's header and segments that a store had inherited at its start.
Two of them existed only to tell a returned result from a late attempt. Yet both are correct verdicts on a real event, and the late attempt was thrown away.

## The options

| Option | Outcome |
|---|---|
| A closed block never changes, and later results go into a further run | Not built. An ID would be dead time in one run and decided in another, so every sum over runs would have to know of it |
| Epochs for all dead time | Not built. A silent rack never learns the new epoch, so an ordinary fault of one rack could still open a block that had been called final |
| Any result on two racks fills dead time until the block is freed, and raises the block's revision | Chosen. It needs no guess about where a result comes from, and it saves the late attempt's events |

## Where the dead time is recorded

The plain way is to leave dead IDs out of the fill's claimed set, and to list them in the fill's record, as shaken blocks did. I rejected that by arithmetic, without a run.
Both records are rewritten whole. At 100 separate ranges a second, a 12-hour overload has 4 million ranges, so each would grow to tens of megabytes and never shrink.

So dead IDs stay in the claimed set, which is still one range once a fill has drained. Each block's own record says which of its IDs are only dead time, and moves into a manifest when the block is filed.
Only the blocks whose range is not known yet keep theirs in the fill's record. `TestScatteredDeadTimeKeepsTheFillsRecordsSmall` guards this.

A following `export` or `transfer` would have had to ask about every damaged block in every pass. A run therefore has the sum of its blocks' revisions, and they look again only when that changes.

## What stays

- The round of offers before a provisional verdict counts. Without it, blocks would close and open again in every restart of a readout.
- Doubt and deferred verdicts, since `incomplete` is a decision and cannot yield.
- A loser that beats its winner, which is now found by [comparing the two](kept-results.md).

## What it costs

- Dead time is listed under its block's menu and level, and no longer under the setting of its slice. In an open block it shows as undecided.
- Blocks open again more often: in 71 of 600 simulated schedules, a fifth of which lose two racks.
- Dead time that a ledger of format 4 recorded as final stays final, since its records do not say which IDs those are.

## Wrong guesses

- I expected strays to need no change. But a result whose sheet named the neighbouring block could no longer find its dead IDs, because they now look claimed. A unit test showed it.
- A transfer failed if a block was revised between its copy and the request to free it. It now copies the block again.

## Tests

`ledger/deadtime_test.go` has the rule, the seal and a stored ledger of format 4. `revisions_test.go` in `export` and `transfer`, and `cli/lumi_revisions_test.go`, have the readers.
The simulation (`yielding.go`) demands that a closed block changes only with a higher revision and less dead time, and never once it is freed or complete.
It also demands something new: no result is ever deleted in favour of dead time.
