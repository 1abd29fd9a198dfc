# Packing parked events

## The problem

One event in 30 is parked, twice. At 250,000 events/s that is 2 GB/s, and on one machine it all goes to one disk.
A probe played 24 writers of 32 MiB files, with a sync for each MiB, flat out. It ran twice, on a 32-core virtual machine
with a load average of 135, so the figures show no more than an order.

| Writes | GB/s | CPU-s/GB |
|---|---|---|
| **Buffered, new files** | 1.3, 0.8 | 2.2, 2.7 |
| Buffered, old files renamed and overwritten | 2.2, 2.4 | 0.48, 0.44 |
| `O_DIRECT` from huge pages, new files | 1.8, 1.6 | 0.35, 0.36 |
| `O_DIRECT` from huge pages, old files | 2.6, 3.8 | 0.24, 0.21 |

The cost of the first row is in taking fresh pages, which this host had to supply each time. In calmer runs of the real store,
writes and syncs together took 0.6 CPU-s for each GB written.

## Options

| Design | For | Against | Built |
|---|---|---|---|
| Reusing files | The second row | There is none to reuse in the first seconds, or while stage two lags, which is when it matters. Salvage tells a torn end from damage by the zeros after it | Probe only |
| Direct writes from huge pages | The third row | Stage two's reads would then take the disk too: half as much again | Probe only |
| Packing every parked event | 30% fewer bytes on sockets, in the page cache and on disk | In plain Go it cost the farm 0.05 CPU-s for each GB of beam | `b0fe352` |
| **Packing while a builder has 2 MiB unconfirmed** | The same when the stores are busy, and no cost when they are not | A buffer's capacity in events depends on the load, upwards only | Kept |

Hits are nearly random within their ranges, so there are no repeats for a general compressor to find; none was tried. What can go is the 28 bytes that each
fragment repeats, and the high bits of each field. By the generator's distributions an entropy coder could reach about 0.63 of the size. Fixed widths for each fragment reach 0.696.

| One core of the busy machine, GB/s | Pack | Unpack |
|---|---|---|
| Go | 1.1–1.9 | 1.5–2.2 |
| `PEXT` and `PDEP` | 2.0–2.5 | 3.6–4.1 |
| **And the widths found with AVX-512** | 3.4–3.6 | 4.6–4.8 |

Only buffer segments are packed, so archives and their readers are as they were. Each fragment keeps its CRC, and stage two verifies it after unpacking.

## When the buffer fills

A held stage two makes no queue at the stores, so the buffer stayed unpacked just when its room mattered. Builders now pack from a tenth full too. Packing always would cost every calm site 0.05 CPU-s/GB. Starting at a tenth gives up little: by arithmetic a buffer holds 1.39 times the events, where always packing would give 1.43. The marks for prescales still count the protected streams unpacked, so their reserve lasts longer than it is said to.

This does not help [the production fill](production-fill.md), whose builders already pack because their writes queue. Packing its results would save 5% of the bytes that it writes, and packing its archives 7% more, but that changes what every reader of an archive must know. Neither was built.

## Not known

No pair of fills, with and without it, has shown that packing raises the top rate.
