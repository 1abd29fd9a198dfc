# Readers, transfers and algorithms, measured

## Reading

On a 32-core AMD EPYC, shared with other work:

| What | Time | Measured with |
|---|---|---|
| `kestrel decisions ID` in a synthesised run of 1.3 trillion IDs, from start to exit | 63 ms; worst of 30, 71 ms | [A real ledger and one real block](decision-records.md) |
| `kestrel blocks` on its 43,200 blocks | 1.2 s | The same |
| `blocks`, `decisions`, `events`, `replay` or `export` on a run of a million events, 104 saved | Under 0.2 s each | `time` |
| `kestrel export` of 7,926 saved events (0.95 GB) to ROOT; to Parquet | 2.7 s; 1.9 s | `time`, on the run below |
| The audit of 5 million events, 167,000 of them parked | 6.3 s | `go test ./internal/offline/audit -run - -bench FiveMillion` |

Each command on a small run and on one a hundred times larger, in seconds from start to exit. These are single timings, with the
cluster's folder in memory and a load average of over 100. The runs are 2,000 events/s of 8 KB, in blocks of 20 ms, with 5% saved.

| Command | 800 events, 20 blocks | 80,000 events, 2,000 blocks |
|---|---|---|
| `status`, `run list`, `history`, `menu list` | 0.05–0.06 | 0.04 |
| `decisions ID` | 0.07 | 0.06 |
| `blocks` | 0.07 | 0.14 |
| `scrub` | 0.25 | 0.25 |
| `decisions` | 0.08 | 0.35 |
| `events` | 0.08 | 0.68 |
| `replay`, from files; from the cluster | 0.21; 0.35 | 0.40; 0.76 |
| `menu try`, from files; from the cluster | 0.04; 0.09 | 0.48; 0.83 |
| `audit` | 0.27 | 1.1 |
| `export` to raw; Parquet; ROOT | 0.09; 0.14; 0.12 | 0.87; 2.0; 2.3 |
| `export` again, with every file there | 0.07 | 0.12 |

Readers barely disturb the beam. During a fill of 10,000 events/s (1.2 GB/s) on three stores that shared one disk, four raw
exports of an earlier, recently written run took 690 MB/s together. Residence went from 25 to 28 ms at p99, and from 52 to 65 ms at worst.

## What bounded the commands

`bench/commands/run.sh 6000 32` on an idle 32-core machine, old and new alternately, three times. These are medians for 96,000 saved events.

| Command | Before, s | After, s | What changed |
|---|---|---|---|
| `events` | 20.1 | 3.6 | A block for each core, not eight; the second copy is compared by XXH3-128, not SHA-256 |
| `export` to raw; ROOT; Parquet | 11.2; 12.7; 14.7 | 2.1; 7.0; 5.0 | The same width. Stores held users to 400 MiB/s even with no beam |
| `export` to one Parquet file; of parked events | 29.6; 33.6 | 10.5; 11.7 | Columns are encoded side by side, not row by row through reflection |
| `export` to one ROOT file | 12.4 | 12.1 | Nothing: groot writes a tree in one goroutine |
| `menu try` on a run's `muons`; on parked events | 24.0; 31.3 | 2.2; 2.8 | Events are chosen in order from the sheets, and then read side by side |
| `audit` | 13.2 | 8.6 | As `events`; the collisions are laid out on all cores |

The audit's start was thought to be a library built on one core. The library already used all of them, in 2.4 CPU-s; only its copy into records did not.
An audit of 100 saved events now takes 0.7 to 0.8 s. Inlining the Parquet values' levels by hand saved under a tenth, and was dropped.

## Transfers

A 12-hour fill of 15 TB needs 360 MB/s. The command prints its rate, read-back included, and uses about 3.5 CPU seconds a gigabyte.
These are for a run of 3 GB while the next was taken at 2,000 events/s, with six stores and SeaweedFS on one 32-core machine that was busy with other work (load about 300):

| Stores and destination on | To a folder | To S3 | To S3, with `--free` |
|---|---|---|---|
| Memory (`/dev/shm`) | 923 MB/s | 648 MB/s | 497 MB/s |
| One disk, saturated; the beam had dead time | 95 to 98 MB/s | 47 to 94 MB/s | 46 to 77 MB/s |

## The algorithms

Before [the stubs](cheap-first-requirements.md) and the vector kernels, on one core of an AMD EPYC, with the default detector and events that are not in cache:

| | Figure | Command |
|---|---|---|
| Stage one | Median 18 µs, mean 23 µs | `go test ./internal/selection/reco -run - -bench StageOne` |
| A busy event | 50 times the median work, and 46 times its time | the same |
| Both stages | 0.35 ms | `go test ./internal/selection/reco -run - -bench BothStages` |
| Building the library | 0.2 s for 1 board, 0.4 s for 60, 2.4 s for 480 | `go test ./internal/emulator/collision -run - -bench Library -cpu 1` |

`go test -v ./internal/selection/reco` prints the efficiencies, shares and masses:

| Sample | Saved | Median mass | True |
|---|---|---|---|
| Generated J/ψ | 504 of 504 | 3.096 | 3.097 |
| Generated Z | 504 of 504 | 91.33 | 91.19 |
| CMS `MuRun2010B_0.csv`, mass 2.9–3.3 | 766 of 1,035 | 3.095 | 3.095 |
| CMS `Zmumu_Run2011A_masses.csv`, mass 80–100 | 9,121 of 9,148 | 90.67 | 90.70 |

The real dimuons are from the CMS Collaboration, prepared by T. McCauley (CERN Open Data Portal records 700 and 545, CC0), the second
as selected by CMS Open Data Education (CC BY 4.0). Neither CMS nor CERN endorses this work.

The same muons through a fill, an export and uproot (`examples/dimuon-mass`). The generator draws rows at random, so some appear twice or not at all.

| Peak | Window (GeV) | Pairs | Median (GeV) | In the CMS file | Difference |
|---|---|---|---|---|---|
| J/ψ | 2.9–3.3 | 470 | 3.091 | 3.095 | −0.14% |
| Z | 80–100 | 5,881 | 90.69 | 90.70 | −0.01% |
