# Work that advances is not begun again

Several deadlines limited how long a piece of work might take in all. When a port was so slow that the work needed longer, it was begun again for ever, and its copies kept the port full ([the bug](bugs/parcels-outlasted-their-segments.md)). A deadline now limits how long work may stand still. Work that moves is given up only if it is no longer needed, or if another node is likely to do it sooner.

## The deadlines

| Work | Before | Now |
|---|---|---|
| A parcel, at the store | Cut at the end of the segment's life | A segment with no whole parcel lives on while bytes arrive. No round waits for it, and a fence ends it. One that holds a whole parcel ends as before, so a writer that trickles delays nothing that was confirmed |
| A parcel, at the writer | Sent again as soon as either store ended its copy | The slower store may finish what the quicker has sealed. A parcel that may outlast a segment goes first in a new one |
| A parcel on a slow store | Moved after 2.55 s, every time | Moved after 2.3 s if the rest would take much longer than parcels usually do. Each move doubles what it is allowed |
| A slice of spilled events | Hedged once any later slice had finished, and probed every 2 s | Hedged once another was twice as quick for its size. Probes back off to one in 16 s. Its size follows the stores' pace |
| A piece from a readout | Its link was closed after 3 s | The link stays while some slice needs it and three packets come in every 3 s. That is the test that a new link must pass |
| The rest of a piece, a menu, or a store's cached reply | 2 s or 10 s for all of it | The same time without a byte taken |
| A result, an archive or a release's segment | 3 s for each megabyte | That for the first try, which leaves a slow store. Later tries get 3 s for each 64 KiB |

Live slices are hedged as before. These needed no change: a lease's limit is on progress and doubles, repair and releases read in steps of 64 KiB with a deadline for each, and a bucket's connection fails only when nothing moves.

Two limits on a whole job remain, and fail with an error instead of starting again. A store gets 4 MiB/s to check a calibration job's payload, and control gets 40 s to read back the files that a call wants freed. A builder's request for a menu also has 3 s at each readout, after which it asks control.

## What each part gains

The case has 12 builders, and three stores whose ports of 15 Mbit/s are half used. The farm is down for 20 s. The times are from its return, from one run each, on two cores.

| Code | With the run stopped | Under beam |
|---|---|---|
| Before | Not ended after 60 s and 330 MB | Behind after 60 s and 323 MB |
| With the store's and the writer's rules | Drained after 33 s and 155 MB | Behind after 60 s and 308 MB, with prescales |
| With the dispatcher's rules too | Drained after 27 s and 106 MB | Caught up after about 35 s, with nothing shed |

The trace of the middle row showed slices of 745 events whose writes took 15 s. One was given out four times, and live slices waited for 2 s behind such parcels.

## Designs that were weighed and not built

- **Ending a segment between parcels, with no change to the writer.** The quicker store would end its copy first, and the writer would then drop the slower one's.
- **Keeping any segment open while bytes arrive.** A writer that trickles would keep its confirmed parcels from the ledger, and hold up every round.
- **Doubling the life after each failure.** It ends the loop, but wastes up to half of the port, and lets a writer that hangs hold its parcels for longer.
- **Comparing the two stores of a pair.** If a whole rack is slow, every pair has a slow store, and the parcel would move for ever.
