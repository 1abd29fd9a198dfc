# Exports that say only what is true

Five faults of the third release gave a physicist a wrong number or no file, with default settings. Timings here are of one run of 8 blocks and 3,271 full-size events,
on 32 cores that others kept at a load of about 50.

## What "fired" means

`ALGORITHM_fired_LINE` was the union of the candidates of a line's requirements. With `pt > 40` in stage one and `charge > 0` in stage two, negative muons were marked.

| Rule | Outcome |
|---|---|
| Intersect the stages, and unite within each | A cheap first requirement such as `count(muons) >= 2`, which the manual recommends, still marks every muon |
| Unite, where the intersection cannot meet a requirement alone | Marks both legs of an asymmetric pair, but also a second muon that failed stage two |
| **Intersect all requirements, and both sides of an `and`** | Chosen. It is one sentence, and a line means the same as a list or as one formula |

The first two were only worked through on examples. The price is that `any(muons, charge > 0) and any(muons, charge < 0)` marks no muon; written with `pairs`, it marks both.
A requirement restricts only the algorithms from which it takes candidates, or a veto would unmark everything. For the same reason an upper bound on a count is a veto.
`highest(muons, pt) > 40` marked all muons, and now marks the highest.

## Failures

Algorithms ran in the export's own process. A panic left an empty list and exit status 0, and debug events were spared most algorithms, which also left empty lists.
They now run in judging children, on every event, and `failed_ALGORITHM` comes with any column of an algorithm. The exit status stays 0, since a run's debug events fail again in every export.

| ROOT export, three runs each | Seconds | User CPU seconds |
|---|---|---|
| In its own process | 0.69 to 0.90 | 1.1 to 1.2 |
| In children | 1.18 to 1.33 | 3.1 to 3.2 |

Each event was copied to a child and its tables came back as a gob, one event at a time. [Batches](readers-at-speed.md) have since removed the difference.

## Long lists in ROOT

groot v0.32.1 uses one field both for the length of a basket's table of offsets and for its longest entry. After a list of over 1,000 bytes it stops growing the table, and panics at the 1,000th event.
The module proxy offered no other version, and a `replace` would not reach users who build their own program. `Flush` leaves a branch with no basket, so it cannot end one early.

| Option | Baskets | File | uproot reads it in |
|---|---|---|---|
| Baskets of 2,000 bytes, which any long list ends | 26,935 | 102.0 MB | 1.19 s |
| **Set the field back after a long list, by reflection** | 3,248 | 99.7 MB | 0.41 s |

Both pass the test with lists of up to 300,000 values, and with both, all 143 columns read the same in uproot as the Parquet file's do in pyarrow. Reflection ties the code to groot's field names, and that test guards them.

## Resuming

A file counted as done if its name existed. When written-off stores returned, blocks became whole and their files kept 260 events of 400.
A list beside the files of what each holds was considered, but earlier releases wrote none. Every file already records its block's counts, and a late result always
changes those. So the file itself is compared with the ledger, which also finds one that was cut short. Resuming the run above took 0.29 s that way.
It missed a flipped bit in the middle of a table, and ROOT has no checksums. So new tables also get a line in a hidden list of checksums, and resuming reads them whole.

A table must also have all the columns that a new one would. That replaces exactly those tables of earlier releases that have candidates, and so may have wrong marks or hidden failures. Their other files are kept.
An outdated file is renamed before its blocks are written again, so that no event is there twice, and is deleted afterwards, since the stores may have lost a block that it holds.

## Yields

A line that was off for five blocks of nine gave a yield of 0.44 for a true 1: its weights were right, and the denominator had blocks that it never saw. `lumi --good --line` leaves those out.
A change of `sample` needed no fix, since each event is weighted under its own menu, and it now has a test. Plain `--good` names the lines for which its list would mislead.
Blocks still count from 0, which stored files and scripts rely on, so CMS's numbering is a flag and a column.

## A suspended reader

Stopped for 3 s, `events` reported a healthy store's copies as unreadable, and after 15 s it said that no leader answers. A pulse every 100 ms now shows a command that it stood still,
and a step that failed across such a gap is repeated. `SIGCONT` would be simpler, but a frozen cgroup sends none.
