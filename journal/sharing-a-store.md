# Sharing a store

## The problem

The store's throttle had three states and six fixed rates. One sync of 60 ms put it in the strained state for a second, in which stage two and readers got 48 MiB/s and repair 16 MiB/s.
A production store syncs 300 times a second and must serve 600 MB/s. So, by reading, one slow sync a second would hold stage two under a tenth of its need. The same rates were too high for a slow disk.

## Options

Only the last was built.

| Measure of what is left | Why not |
|---|---|
| The time in which no sync is under way | With many writers there is none, long before the disk is short |
| The writes' bytes for each second of syncing, less the bytes written | A light beam has small syncs, so a fast disk would seem to do 10 MB/s. And reads from the page cache would be charged as if they used the disk |
| **The share of their time that writers do not wait for syncs, times the other work's own measured speed** | Chosen |

Writers sync every 20 ms, so their share reaches 1 exactly when the disk holds the beam up. The other work's speed is its bytes for each second that any of it is at the disk, so cached reads are nearly free.
Stage two, repair, scrubs and readers spend from that one budget, and it never falls below a tenth. A copy is charged for this store's disk alone, or a silent source would slow stage two here.

## Measurements

In the model of `throttle_test.go`, readers get within a tenth of the share that is left, 3 s after a change, with 1 or 20 writers and disks of 0.1 or 3 GB/s.
With six writers, syncs of 3 ms and one of 100 ms each second, they get 84% of the disk.

`reference.yaml` at 30,000 events/s, one run each on a busy 32-core machine, where stage two reads from the page cache:

| | Drain, s | Residence, ms: median / 99% / worst | Stores' processor time, s |
|---|---|---|---|
| Thresholds | 0.9 | 40 / 72 / 213 | 42 |
| Measured share | 1.1 | 42 / 96 / 197 | 40 |

A backlog that has left the page cache has not been measured on a real disk.

The two switches, for beam and for strain, became one loop. Nine constants became four: the floor, the second over which measurements fade, the burst, and the background scrub's rate.

## The buffer's fill

Each write needs two racks, so what the roomiest rack has beyond all the others together is of no use. Control knows every store's room. A builder has fresh news only of the pair that it writes to, and used to report the fuller store.
That overstates the fill when the fuller store is in a rack with room to spare. Remembering the other stores' fills was rejected, since they are hours old in a large site and would keep prescales up after the buffer had drained.
So each store of the pair stands for its rack, and the other racks are taken to be as full as the fuller one, since the pair was chosen as the emptiest.

## A floor in bytes

A share of the measured speed was not floor enough. In simulated time, with a live writer, one read of 4 KiB stalled for 3 s, and then eight reads of 1 MiB came at once to a disk of 1 GB/s.
They took 85 minutes with no earlier reads, 5 minutes after reads of 128 KiB/s, and 21 s after reads of 2 MiB/s: each wait is fixed at the rate of the moment when it begins.
So the budget is never below 8 MiB/s, and the test of that case allows 2 s. Waking the waiters when the rate changes would need no constant, but the limiter cannot do that, and it was not tried.
