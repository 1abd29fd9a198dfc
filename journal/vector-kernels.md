# Batches, vector kernels and prefetching in both stages

## Problem

At `6fac9ee` judging cost 36 µs for the mean event of `reference.yaml`: 22 in stage one, and 415 in stage two for one event in 30.
Bare sockets move an event for about 100. Rows may not change by a bit. Nor may counted work, which sizes the generator's busy events,
scales `cost`, and decides which searches are cut short.

In a profile of both stages, 78% of the time was in finding a window's hits: the filter on z (15%), the binary search (15%), unpacking (17%)
and the first touch of a fragment (15%). Each window waited for the one before, through five divisions or a trip to main memory.

## Design

- **Breadth first.** Up to 128 candidates take each step together, so their waits overlap and their arithmetic is by column.
- **Two kernels for hits**, in AVX-512 and AVX2. One unpacks a run of boards. The other answers a batch of windows by comparing all the hits
  of each board, which is about 10, and counts work from its masks. They take only boards whose hits are in order and inside their sector.
  The rest go to the portable code, which defines the result.
- **Three kernels for the fit**, likewise, with the portable code's operations in the same order.
- **A board is charged when it is first searched**, not when it is unpacked. So unpacking ahead leaves work as it was.
- **A search that is cut short is run again**, one candidate at a time, and so stops at the same row as before.
- **Prefetching** of a region's six layers at once, and of the next event's start boards.

The kernels are generated with avo, in `internal/selection/reco/asm`. Go's own `simd` package needs an experiment's flag on every build, also users'.

## Results

`BenchmarkStageOne` and `BenchmarkStageTwo` judge the scenario's mix from 960 and 240 MB of events, laid out as a builder does, on huge pages.
The same benchmark was put into `6fac9ee`. Old and new ran in turn, three times. Figures are the mean, in µs, of each event's least time.

| Processor | | Stage one | Stage two |
|---|---|---|---|
| Zen 5, AVX-512, load 175 to 210 | `6fac9ee` | 22.0, 22.2, 21.6 | 380, 407, 388 |
| | `6aee504` | 5.6, 5.4, 5.3 | 76, 75, 72 |
| The same, one run at load 170 | `d9ccd8f` | 5.7 | 80 |
| | With AVX2 only: `6aee504`, then `d9ccd8f` | 7.8, then 6.7 | 135, then 95 |
| AMD family 25, AVX2, idle | `6fac9ee` | 22.9, 22.9, 22.8 | 422, 444, 430 |
| | `6aee504` | 10.0, 10.1, 10.0 | 183, 183, 184 |
| | The same with no kernels, as on arm64 | 21.0, 20.9, 21.1 | 378, 370, 391 |

The first AVX2 kernels (`6aee504`) copied the AVX-512 ones with four hits to a vector, and had none for the fit. That gave only 2.3 times.
Those of `d9ccd8f` compare the halves of eight hits, and copy the few that match one by one.

## Steps

Each event's least time, in µs, at load averages of 50 to 540, one run each.

| | Stage one, median | Mean | Stage two |
|---|---|---|---|
| `6fac9ee`, on 4 KiB pages | 17.9 | 21.7 | 385 |
| Batches and the kernels for hits (`f5329b9`) | 7.2 | 8.4 | 162 |
| Vertices sorted by counting (`cc343eb`), on huge pages | 6.7 | 7.9 | 151 |
| The fit's kernels (`9343730`), and the next event prefetched (`c890295`) | 4.4 | 5.6 | 86 |
| Rows appended in place, and one prefetch for a region (`6aee504`) | 4.4 | 5.7 | 76 |

Ways to prefetch were compared in one process, in random turns of 100 events that were not busy. These are median times for an event, in µs.

| | |
|---|---|
| None | 14.3 |
| Start boards; then a region's outer layers; then its candidates' roads | 9.8 |
| The same without the start boards, the outer layers, or the roads | 11.1, 11.4, 11.2 |
| Roads only once a third hit is found | 10.4 |
| Not the outer muon station, of which few boards are read | 10.0 |
| With the next event's offsets; with its two inner muon stations too | 8.8; 8.2 |
| With all its start boards (kept) | 7.4 |
| In a later sitting: that; inner layers within 0.15 rad in place of roads (kept); within 0.25 rad | 5.9; 5.6; 5.8 |

## What is left

Stage one at `c890295`: unpacking 32%, much of it waiting for memory; windows 16%; prefetch instructions 13%. Stage two: windows 39%,
unpacking 13%, writing rows 14%, the fit 5%. A busy event spends 65% on windows and 29% on stubs' scalar arithmetic. It still costs about 50 medians.

Not built:

- **Sharing hits or stubs among algorithms.** `muons` repeats the stub search in 1 event of 100, and no other two in stage one read the same boards.
- **Early exits.** Work and tables must be whole, so none is allowed.
- **A kernel for crowded boards.** We estimate 0.3 µs for the mean event.

## Checks

`6fac9ee` and `d9ccd8f`, with either set of kernels, gave the same event bytes, rows, work and outcomes for all 685,724 collisions of 144 libraries, with 12 to 480 boards
and with six `signal` files. Tests hold each instruction set to a digest of the old search on damaged and crowded events, and fuzz them against each other.

## Wrong guesses

- [Loading ahead had been found useless](cost-of-stage-one.md). With the scalar loops gone it halves stage one.
- Running a cut-short search twice made the worst events 1.6 times as slow, which is near the limit for a hang. Batches now give up at a quarter of the
  limit of work. With kernels, 24 such events take about as long as before, though one takes three times as long; portable code takes a quarter longer.
- The counting sort's two buffers each grew to the other's capacity on every call, and a test took all the machine's memory.
