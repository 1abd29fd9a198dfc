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
