# What a fragment costs to make and to verify

## The problem

250,000 events/s of 480 fragments is 120 million fragments a second, and bare sockets for that traffic take about 21 of
32 cores. Each 10 ns spent on a fragment is another 1.2 cores. The aim was under 40 ns for generator and verification
together, with every byte written and every fragment's own CRC checked.

The figures are from a 32-vCPU AMD EPYC (Zen 5) virtual machine that was doing other work at the time, so treat a
difference of under 20% as noise. Benchmarks are in `internal/emulator/beam` (`go test -bench . -cpu 1,32`), with 30 boards to a
readout and fragments of 250 bytes; each figure is the median of five runs.

## Making fragments

The identity is at the fragment's end, and is the same for all fragments of an event. A CRC is linear, so a fragment's
true CRC is that of a stored blank xor one number for the whole event. Making a record is then a copy with three words
changed in each fragment. The blanks are 490 MB, so the copy is from memory to memory.

| ns a fragment, on each core | 1 core | 32 cores at once |
|---|---|---|
| `copy`, then patch the tails (the portable code) | 31 | 82 |
| One AVX-512 pass, ordinary stores, prefetching the next record | 25 | 91 |
| Non-temporal stores, no prefetch | 33 | 64 |
| Non-temporal stores, prefetch, no fence | 16 | 59 |
| The same with `PREFETCHNTA` | 17 | 59 |
| **Non-temporal stores, prefetch, a fence for each record** | **18** | **53** |

On one core the prefetch matters most; on 32 it is not reading the destination first. 53 ns on 32 cores is 150 GB/s
written, five times the need. The fence was expected to cost as much as several fragments. It is within the noise, so it stays.

One readout making one board at 30 MHz (7.5 GB/s) takes 2.0 to 2.3 cores with no dead time (`BenchmarkOneBoard` in
`internal/readout/feed`; sending is not included). Records that small take the portable copy.

## Verifying

`BenchmarkIndex` includes a copy of 5 ns that stands in for the socket; it is subtracted here.

| One core | ns a fragment |
|---|---|
| Go, with `hash/crc32` for each fragment (the portable code) | 39 |
| Assembly, a loop of `CRC32` instructions (used without AVX-512) | 19 |
| Carry-less multiplies on 320 masked bytes at once | 6 |
| **The same, with prefetch** | 10, at a distance of 1 KiB |

The `CRC32` loop ends after a different number of words each time, and so presumably pays a wrong branch prediction for
most fragments. 99% of ordinary fragments fit in 320 bytes, so the masked kernel has no branch on the length.

One CRC over a whole record would be cheaper still. It was not built: errors in two fragments could cancel, and the
result would then differ between processors.

## In a real fill

CPU profiles of `building.yaml`, shortened to 12 s, at 150,000 events/s: 767 million fragments a run.

| | ns a fragment, each run |
|---|---|
| Verifying, no prefetch | 18, 15, 16, 17 |
| **Verifying, prefetch 2 KiB ahead** | **11** |
| **Generator's copy** | **32, 29** |
| The same, with one fence a round, and the record's last line and the next one's table of tails prefetched | 32, 32, 31 |

The benchmark was wrong about prefetch: its data is always close to the core, and a piece fresh from a socket evidently is
not. The second set of changes to the generator gained nothing and was dropped.

So the pair costs 28 ns alone and about 42 ns beside the sockets, or about 47 with the generator's scheduling and
bookkeeping: 5.6 cores at 250,000 events/s. That misses the aim. The copy is what is left, and it seems to wait for memory.
Reading the blanks from cache would help, but 4,096 collisions of 120 KB do not fit in any.
