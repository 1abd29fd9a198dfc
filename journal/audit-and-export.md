# Checking results with readers that share no fault with the writer

## The audit reads each copy by itself, and judges in the farm's isolation

An ordinary read falls to the other copy record by record, which would hide a lost copy from an audit. So the audit names one store at
a time. It compares with events made again from the seed, since a fault before the checksum gives two equal, wrong copies.
Its tests archive wrong contents with correct checksums and matching ledger counts, so that only the audit's own reasoning can find them.

Judging in the audit's own process would save a copy of each event, but needs a second path for events that kill it. All events go through
supervised children instead, as in `replay`. That was fast enough, so the other way was not built. `BenchmarkFiveMillionEvents` audits 5 million
full-size events, judging 166,814 parked and 48,326 other events again, in 6.3 s on 32 cores, the simulation of the collision library included.

Only 1 in 100 stage-one rejections is judged again, so a single saved event turned into one, with its bytes removed and the counts mended, is
likely to pass. `--sample 1` closes that. On a run of a million events, going from 1 in 100 to 1 in 5 raised the CPU time from 29 s to 44 s.

## Exporting many small blocks

Timing every command on 20 and on 2,000 blocks put the ROOT export last, at 7.4 s. Its profile showed only two cores busy with eight workers,
the menu parsed again for each block (16% of the CPU), and the collector running all the time on a small heap. `GOGC=1000` alone took it
from 3.6–3.9 s to 1.4–1.5 s, but would multiply a production reader's gigabyte by ten. An untouched 128 MiB allocation helps a small heap
alike and adds a fixed amount to a large one. With that and a cache of parsed menus the export took 2.3 s, and the audit 1.1 s in place of 4.9 s.
All these were single timings at a load average of 90 to 120.

## ROOT files are not compressed

The first export used groot's default, zlib, and passed a test that read seven columns back with groot. uproot then refused a basket of a real
export as a truncated stream. groot v0.32.1 compresses into a buffer as long as the input, and its last write can be cut short with no error.
Measured doubles barely compress, so they land on that edge. A first regression test, with 5,000 random integers, did not fail: the fault needs a
particular length. One that tries many lengths reads back wrong values, again with no error.

| Option | 150 events |
|---|---|
| zlib | 3.70 MB, some baskets unreadable |
| No compression | 4.87 MB |

The other algorithms were not tried, as they go through the same buffer. A third more bytes is a fair price for files that read back.
`examples/dimuon-mass/dimuon_mass.py` compares every column between uproot and pyarrow.

## What the audit checks

This detail comes from [the manual](../docs/physicists.md), which keeps what a user must know.

`kestrel audit` checks [the promises](../docs/promises.md) against what is on the stores' disks. It fails unless all of the following hold:

- The blocks cover the run's IDs with no gap or overlap. Each block has verdicts on exactly its own IDs, and the ledger's counts match those verdicts.
- The stores hold every event that was to be kept, and no other. Each is intact on two racks, its fragments have one beam time, and judging it again gives its recorded outcome.
- Each [summary](../docs/summaries.md) is on two racks once, with its streams' tables and boards, and each whole share has exactly its events. The values of a summary can be checked only if its event is saved too, or can be made again from a seed.
- Quarantine is within its budget, and no prescale has touched a protected stream.
- Every block with dead time is shown as `damaged`.

If the beam came from the synthetic detector, the audit also makes the events again from the scenario's seed. It compares their bytes with the saved ones. It judges again all the events that passed stage one, and 1 in 100 of the others. It also expects the `incomplete` and `debug` events to be exactly those that the scenario injected.

There is one allowance. An event may lack all the boards of a readout that `run list --json` names under `absent`, or under `lacking`, which lists the readouts that have reported a loss. The first versions of Kestrel did not record `lacking`, so their runs may need `--readout-lost`.
