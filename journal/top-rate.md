# What bounds the whole job's rate

## The problem

The aims are `reference.yaml` at the rate of bare sockets, for a tenth more processor time, and `building.yaml` at 135% of it.
With rings, `building.yaml` had become dearer: 1.57 CPU-s/GB against 1.32–1.45.

Figures are from 32-core virtual machines. **Shared** had load averages of 25 to 500 from other work, so only its profiles and paired
microbenchmarks mean anything. **Idle** ones ran nothing else, on hosts whose memory was slow: bare sockets gave 96,000–149,000 events/s.

## Memory is the limit

On an idle machine, all cores together read 87 GB/s. They wrote 52 GB/s with ordinary stores and 92 GB/s with non-temporal ones, and copied 35 and 51 GB/s
(`BenchmarkMemory` in `internal/util/uncached`). An ordinary store reads its line first. Once memory is saturated, every pass slows: the generator
went from 0.11 CPU-s/GB to 0.5, and stage one's median to 35 µs. So count how often each byte crosses to or from memory:

| | Bare sockets | Before | Now |
|---|---|---|---|
| Reading the library | | 1 | 0.45–0.7 |
| Writing the ring | | 1 | 1 |
| Reading it into the socket's receiver | 1 | 1 | 1 |
| Writing the builder's memory | 2 | 2 | 1 |
| **Building** | **3** | **5** | **3.5–3.7** |
| Stage one | | 0.2 | 0.2 |
| A 30th of the events, copied a dozen times on the way to two disks and back | | about 1 | about 1 |

These are counts from the code; the machines have no performance counters. The rules of the workload demand three crossings of a builder that keeps its events, as many as bare sockets make in all.

## Designs

| Design | Result | Kept |
|---|---|---|
| Receive into 192 KiB that stay in cache, verify there, and write the arena with non-temporal stores; and generate one collision's records together | Idle, at the probe's rate: `building.yaml` passed 3 of 3 at 1.9–2.1 CPU-s/GB, against 0 of 3. `reference.yaml` at 70%: 3 of 3 against 0 of 3. Beams of 7 s. The two were measured only together | Yes |
| Sorting by collision alone | Shared: the copy fell from 0.11 to 0.09 CPU-s/GB, and the sorting took it back | See above |
| Verifying each 256 KiB in the arena as it arrives (`199bcb0`) | Paired: 0.242 and 0.252 against 0.243 and 0.250 | No |
| Prefetching the next part of the arena while verifying, in three ways | Paired: 0.240–0.270 | No |
| `SO_RCVLOWAT`, to wake a builder once for a piece | Paired: 0.330 against 0.328, both ends together | No |
| `sendfile` from the ring in place of `vmsplice` | Paired: 0.336. A plain `write` cost 0.565 | No |
| Pieces of 3 MiB where readouts are few | Paired, sender: 0.18 at 1 MiB, 0.15–0.17 at 2, 0.14 at 3, and 0.17 at 4, which overflows the socket. No clear difference in overloaded fills | Yes |
| Generator rounds of 10 ms, not 3 | Shared: its wake-ups fell from 0.045 to 0.02 CPU-s/GB, at 100,000 and 110,000/s. Adds 3.5 ms to the mean residence | Yes |
| Arenas on huge pages; no ordinary system call or allocation for a read or write | Not measured apart | Yes |
| [Packing parked events](packing-parked-events.md) | 30% fewer bytes to disk | When the stores are busy |

Three designs were refused. Running stage two in the builder, before parking, would spare the stores all but one event in 10,000, but the job is to park the survivors:
a run could no longer be held, sampled or moved to new constants. Keeping only the boards that stage one reads would save the last write, but then no event is built. Slices small
enough for all arenas to stay in a 32 MB cache would need pieces of about 100 KB, and a piece costs about 100 µs.

## Profile

`reference.yaml` without faults on the shared machine, one run each, in CPU-s/GB. The first has huge pages already, and packs every event. The gain in the stages is the algorithms' own.

| | Early, 100,000/s | Now, 110,000/s |
|---|---|---|
| Generator | 0.19 | 0.12 |
| Readouts, of which TCP's sending side is 0.12–0.13 | 0.23 | 0.19 |
| Builders: the socket's copy, and the copy to the arena | 0.17 | 0.15 |
| Verifying | 0.06 | 0.04 |
| The rest of the farm node: grants, parking, reading back, wake-ups | 0.24 | 0.15 |
| Stage one and stage two | 0.29, 0.16 | 0.10, 0.04 |
| Stores | 0.14 | 0.12 |
| Control | 0.04 | 0.03 |
| **All** | **1.51** | **0.95** |

Bare sockets cost 0.81 and 0.84 there within the hour. TCP's sending side is work for each page and each packet of 64 KiB, which no socket call that was tried avoids.

## Small things, on a machine that can show them

A profile at 190,000 events/s had no large item left, and we nearly stopped: each idea was worth 1 or 2% of it. But the idle machine repeats to 1%, so they were
tried together, old and new in turn, four times, at 107,000 events/s (AVX2; bare sockets 131,000–155,000 at 1.29–1.33).

| | CPU-s/GB | Generator | Stores | Worst residence, ms |
|---|---|---|---|---|
| Before | 1.82, 1.79, 1.76, 1.77 | 0.29–0.30 | 0.21, once 0.29 | 1,861 (failed; the machine's first fill), 410, 251, 386 |
| Stores write each 256 KiB while it is in cache, readers take 512 KiB and not 2 MiB, rounds of 20 ms, every event packed | 1.70, 1.70, 1.64, 1.65 | 0.24–0.25 | 0.18–0.19 | 271, 267, 214, 180 |

Then one thing was changed at a time, in beams of 7 s at 88,000 events/s. The machine drifted by more than most of them, so each stands beside its round's unchanged run.

| Change | CPU-s/GB in three rounds | Unchanged | Kept |
|---|---|---|---|
| Two threads for each readout and store, not 5 and 6 | 1.81, 1.47, 1.56 | 1.87, 1.58, 1.67 | **Yes** |
| Two for each farm node, not 3 | 1.77, 1.50, 1.59 | The same | **Yes** |
| Rounds of 35 ms | 1.78, 1.61, 1.65 | The same | No: 20 ms more residence |
| A pipe of 1 MiB | 1.56, 1.60, 1.67 | The same | No |
| Packing only when the stores are busy | 1.86, 1.59, 1.64 | 2.06, 1.55, 1.66 | **Yes**, as it was: the farm pays what the stores save |
| Receiving 96 KiB at a time; 384 KiB | 1.84, 1.71, 1.64; 1.86, 1.72, 1.67 | The same | No |
| 128 KiB for stores, 256 for readers | 1.84, 1.60, 1.66 | The same | No |

What is left, at 235,000 events/s with AVX-512, in per cent of the profile, of which other programs had a tenth:

| Receiving | Sending | Generator | Stages | Writing the arena | Verifying | Parking and reading back | Go's scheduler |
|---|---|---|---|---|---|---|---|
| 16 | 13 | 12 | 13 | 5 | 5 | 15 | 4 |

The first two are what bare sockets do. Three quarters of unpacking hits is waiting for memory. Lending parked events to the socket would save about 1%, and was not built:
a slow store could then be sent the bytes of a later parcel.

## Hedges at the edge

The one run that failed at the probe's rate had given out 3% of its events again, so we suspected that hedges tip a full site over. A slice was given four times the typical age, not two, while no builder had room.
Old and new ran in turn, four times, at 88% of bare sockets (AVX2; 136,000–150,000 events/s), which is past that machine's limit. All eight failed. Events given out again were 179,000–341,000 before and 266,000–448,000 after, so it is not kept.

We then traced every retry, on nine cores with the stores in memory. At 84,000 events/s 0.1% were given out again, nearly all for the scenario's faults. At 100,000, past the limit, it was 0.4%, and three hedges in five were for slices that waited for their stores.
There, retries followed the overload. On 32 cores with the stores on one disk they are 2 to 6% at the probe's rate, and were not traced; hedges of slices that wait for that disk are the next suspect.

## Results before those

Whole scenarios with their faults, by `bench/rate/rate.py`, each fill after its own probe. The rate rose after a pass and fell after a failure, so each entry is one run.
An entry is the share of the probe's rate, then CPU-s/GB and the worst residence in ms. Failures are in italics.

| | Probe | `reference.yaml` | `building.yaml` |
|---|---|---|---|
| Shared machine made quiet, `0ccba30` | 199,000–211,000 at 0.96–1.02 | 85%: 1.13, 835. 90%: 1.09, 298. 93%, by the probe before: 1.11, 865. *100%, 105%* | 120%: 0.78, 250. 135%: 0.76, 318. 150%: 0.72, 267. *165%* |
| Idle, slow memory, `0ccba30` | 122,000–142,000 at 1.34–1.43 | 80% (97,000/s): 1.93, 478. *80% (113,000/s), 88%* | 115% (140,000/s): 1.38, 915. *115% (163,000/s), 125%* |
| The same, in turn, `6fac9ee` | 124,000–144,000 at 1.33–1.38 | 55%: 2.47, 463 and 2.32, 477. *63%* | 80%: 1.69, 377. 90%: 1.63, 671. *90%* |

The whole job missed its aim on both. Where memory is slow, the count above explains it. [Performance](../docs/performance.md) has the later figures.

## Wrong guesses

- Idle threads looked too cheap to chase, at 5% of the samples. Two changes that took them away saved 4 to 7% each.
- The disk was expected to be the limit everywhere, and packing was built first.
- Sorting by collision was taken out when the shared machine showed no gain. A machine whose memory is not saturated cannot judge a design that saves memory traffic.
- Verifying in cache was expected to gain by itself. The verifier is bound by its multiplications.
- The checks of beam times, tallies, progress reports and the ledger's mirror were suspected. Tallies, reports and the mirror take 0.001 CPU-s/GB each, and the beam times do not show. The rings' cost was the wake-ups for each mark.

## All runs on one machine

The scenarios are in `bench/rate`. Stage one and stage two took 22 and 380–407 µs on cold events at `6fac9ee`.

### With AVX-512 (Zen 5), up to `6bf5b62`

| | Bare sockets: thousand events/s; CPU-s/GB | Kestrel: the same | Passed | Worst residence, ms | Stage one |
|---|---|---|---|---|---|
| `reference.yaml` at 100% | 178, 171, 168; 1.14, 1.17, 1.19 | **178**, 171, 168; 1.19, 1.22, 1.25 | 1 of 3; no dead time, but the second prescaled | 729, 1,833, 1,051 | 12.0–13.1 µs |
| `building.yaml` at 135% | The same | **241, 231, 227**; 0.84, 0.85, 0.83 | 3 of 3 | 200, 324, 158 | |
| `reference.yaml` at 100%, with the machine faster | 195, 223, 181; 1.04, 0.91, 1.13 | **195**, 223, 181; 0.98, 0.95, 1.02 | 2 of 3; none lost anything | 558, 1,017, 302 | 10.5–12.5 µs |
| `building.yaml` at 135%, likewise | 213, 208, 226; 0.92, 0.98, 0.90 | **287, 281, 305**; 0.61, 0.65, 0.58 | 3 of 3 | 105, 332, 112 | |
| `reference.yaml` for ten minutes | 226; 0.90 | 185; 0.99 | 1 of 1 | 834 | 10.5 µs |
| The same for 40 s, with 1,000 lines | 182–193; 1.05 | 190; 1.26 | 1 of 1 | 723 | 18.9 µs |
| The same, fed over TCP (`KESTREL_DETECTOR_TCP=2`) | 229; 0.89 | 135; 1.32 | 1 of 1; 150,000 failed | 291 | 11.0 µs |
| `readouts-killed.yaml`: one every 3 s | Not run; 185–192 within minutes | 190; 1.09 | 1 of 1, none incomplete | 964 | 11.5 µs |

The first two rows ran at `dadac4e`, the next two at `8541942`, and the rest earlier. The 1,000 lines and the killed readouts had other work beside them. In the ten minutes, the largest readout stayed at 5.4 GB, farm node at 240–255 MB and control at 79–85 MB. The largest store went from 71 to 90 MB.

The peer, CBM's flesnet, only builds. On this kind of machine it was clean at 70% of bare sockets, for 1.06–1.16 CPU-s/GB (`d144f470` over TCP, 16 × 16, no faults; not in the same sitting).

### With slower memory

The program with the changes above and `6bf5b62` ran in turn, three times each on new seeds, with the stores on the disk.

| | Bare sockets, thousand events/s | `reference.yaml` at 80%: passed; CPU-s/GB; worst residence, ms | `building.yaml` at 120%: the same |
|---|---|---|---|
| With the changes | 131, 151, 149 | 3 of 3; 1.52, 1.58, 1.60; 690, 887, 694 | 2 of 3; 1.08, 1.16, 1.16; 242, 1,294, 507 |
| `6bf5b62` | 139, 129, 137 | 3 of 3; 1.71, 1.60, 1.68; 474, 378, 955 | 3 of 3; 1.23, 1.19, 1.20; 926, 332, 681 |

Bare sockets cost 1.2–1.4 CPU-s/GB, and stage one took 14–16 µs. The failed fill, at 181,000 events/s, lost, shed and spilled nothing.
In an earlier sitting, `baseline` passed at 46% and 50%, for 3.3 and 2.6 CPU-s/GB. Here [memory is the limit](#memory-is-the-limit).
