# How a readout keeps events

## The problem

A readout must keep each event until its result is on two stores, send any range again, and never make the beam wait.
ALICE's senders drop a piece when it is first requested, so nothing can be fetched twice. ATLAS keeps data until the
supervisor clears it, as Kestrel does. Kestrel also has to ride out outages far longer than its 2 s of memory.

## Pages, not a ring

This held up to `6fac9ee`, which has the benchmarks named here. [Rings](the-way-in.md) have since replaced the pages, and the spill frees a ring's tail.

A ring frees from its tail, so one slice held by a hung builder would keep everything after it. Records are instead laid
end to end in pages, each with a count of users, and listed in batches of about 256 KiB. A page is free when its own
batches are released. In `TestAnOldEventPinsOnlyItsOwnPages`, three held events keep at most three pages while four times
the memory passes through. A ring was not built.

Records cross the edges of pages. Starting a new page instead would waste up to half the memory when records are large
beside pages. The price is a second copy of one record in each page.

The bookkeeping for a slice of 64 records (write, mark, read, and a release with 200 open gaps) takes 5 µs
(`BenchmarkSlice`).

## The spill

Spilling starts at 55% of the buffer time: a healthy fill may use half and must spill nothing. Up to 16 MiB is written for
each sync. `BenchmarkSpill`, 1.5 GB, two runs each, on a shared virtual disk:

| Writes | GB/s | System CPU |
|---|---|---|
| Through the page cache | 1.50, 1.59 | 0.55 s, 0.53 s |
| **`O_DIRECT`** | 2.74, 2.58 | 0.05 s, 0.09 s |

In a fill of 2,000 small events a second with the whole farm stopped for 5 s, the worst residence was 1,151 ms.

## What a restart may forget

Syncing each mark or release would put the disk on the path that guards the memory. They are synced behind instead, and
what is forgotten reads as *lost*, which is kept distinct from *overflow*. Overflow is final: this process knows that the
event never had room. A lost event may have been released already, so a result made from it must lose to any real one.

For the same reason, all that came before a readout process existed is lost, not overflow, even with no journal to show a
restart. Otherwise a readout that returned with an empty disk would declare dead time on events that had been decided.
