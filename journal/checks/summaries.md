# Summaries, tried as a trigger group would

Sites ran for about 16 minutes in all, two at a time on three cores, which is half of what was planned. Each case ran once. uproot read the ROOT files, and pyarrow the Parquet files.

## What held

**Against a twin.** A site took 30,000 events while both farm nodes, a readout, control and the mover were killed, and a rack of stores was wiped. Its three streams with `keep` overlapped, and kept tables, boards, or both. A second site saved the same streams whole. Both readers found each summary once, and equal to the twin's row in every shared column but `menu` and the `stream_NAME` flags, which were not compared. That held for an export, a transfer by command, a policy's tables, and an export after freeing. It held for the built-in algorithms, with 3,724, 27,945 and 28,354 rows, and for the C++ example.

| Case | Result |
|---|---|
| `menu try --out` | Both readers get the same rows. They agree with the export, except that samples are ignored, as the manual says |
| Switches between whole events, three kinds of `keep` and no such stream | Resumed, followed and fresh exports are equal, with and without `--file-size`. A policy's early tables have fewer columns, as the manual says |
| `stage2 move` both ways | Keeping less needs `--force`. The candidates are equal |
| A kept board is masked | It moves from `kept_boards` to `masked_boards` |
| Prescales of up to 81, with `whole_one_in` | For 30,000 events, the summaries' weights give 31,788 ± 969, and the whole shares' 28,840 ± 2,762 |
| A kept table in C hangs, aborts, fails or passes 8 MiB | Only those events go to `debug`, and their other tables are kept. A low-priority line whose table keeps failing is switched off |
| `stage2_release`, and payloads by block | Each summary has the right release's and payload's values |
| Late and kept results | A resumed export gains the revised blocks' summaries once. Kept results are whole, and replay |
| Parts that are redrawn between runs | Each run keeps its own meaning |
| 61 ways to type `keep` and `parts`, with overlapping parts and odd names | None was misread. `plan --kept-bytes` takes no unit |

## Fixed

- **`menu try` ignored `whole_one_in` in a recorded sample.** On a raw export of the prescaled run, it said that a line saves 14.5% of an unbiased beam. The truth was 1.89%, and it now says 1.98 ± 0.21%. The column `weight` was wrong too. It also called a sample unbiased whose blind line keeps only summaries.
- **`ALGORITHM_fired_LINE` was false for every summary**, if another of the run's menus saved that stream whole. A cut on it silently lost the summaries. A table with summaries now has no such columns.

## Still open

- **A dead board that is not masked can fill the stores.** With events of 12 KB, a block's archive grew from 0.26 to 4.4 MB. Nothing bounds that, and automatic masks are off by default. We did not run until a store was full.
- **A judge task's memory has no bound.** Tables of 480 KB on 1,000 events took each of two farm nodes from 170 MB to 850 MB or more. The manual now warns of both.
- **Parked events are still packed only while writes queue.** The change is one condition in `storeclient.Writer.Write`. But the dispatcher steers by the buffer's fill, whose rate would then change at the mark, and there was no time to try that.

## The speed of an export

`BenchmarkAMillionSummaries` ran twice for each row, on three cores. The first two ROOT figures are of the same code, so the noise is about 8%.

| Step | ROOT, rows/s | Parquet, rows/s |
|---|---|---|
| Before | 636,000 | 357,000 |
| Parquet's values are made in one loop for each type | 688,000 | 417,000 |
| Summaries are encoded a column at a time, 64 rows together | 813,000 | 440,000 |

The aim of a million is still not met. In the first profile, Parquet spent as long in zstd as in making its values, and zstd is untouched.

## The changed tests

| Change | Verdict |
|---|---|
| `a089cfe4` collects garbage before a memory test's baseline | As strict. The limit is the same, and the old baseline was too low only by accident |
| The audit lets summarised events be held | As strict. They must be held, with exactly their streams' tables and boards. No test covered the rule for other rejections, so we added one |
| `7901dacc` changes the test of shared workers, in package `sealing` | Stricter. A short buffer alone must now spare the sound event. The case that it dropped, with neither a short buffer nor slow set-ups, is in `TestAStormOfFailuresThatSpoilASeparateWorkerCostsNoOtherEvent` |
