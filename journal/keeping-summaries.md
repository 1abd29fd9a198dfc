# Keeping summaries

## The problem

Two trials, made as a trigger group would, found that a stream of muon candidates stored 620 times the bytes that it needed, and a calibration stream 43 times. The large experiments keep most of their events as short records, so this alone would stop them from adopting Kestrel.

## The design

Stage two cuts an event down once, when it writes its result. From there on the record is copied as any event's is. The ledger only gains two counts.

| Question | Choice | What was set aside, by argument and not by building it |
|---|---|---|
| Where does a summary go? | In the event's one record, before whatever fragments are kept | A second record for the ID would break the rule of one record for each held ID, on which the index, the mending of spoiled events and `shadowed` rely. Bundles of many summaries would shorten the index, but one bad record would then cost thousands of events |
| Does a saved event have a summary too? | Yes | Making it at export would need the release, and could give other values than the stream's other rows. The cost is that an export of summaries reads those whole events too |
| How are tables named? | By number, with their columns in the stored menu's text | Names in each summary would be a large part of the 182 bytes of a pair of muons. Taking the columns from the algorithms would make summaries unreadable once a built-in algorithm was retired |
| What if a kept table fails? | The event goes whole to `debug`, and its lines count as fired and failed | Taking the lines out of `fired` would have cost their other streams the event |
| Does a summary say which candidates fired? | No | Marks can need tables that stage two has not set up, when the stages have different constants or releases |
| May `stage2 move` change `keep`? | Yes, but keeping less needs `--force` | The move's trial compares which lines fire, so it would have passed a move that threw away every event's raw data |

## Two costs that had no bound

**Quarantine.** At first an incomplete event went whole to quarantine, so that the people who repair a board would have it. But a dead board then turned a busy stream into whole events, at some 300 times the bytes. A budget of whole events would have lost the events beyond it, which the menu had selected. Now quarantine keeps what a whole event would have kept: the summary, unless a stream, a whole share or `debug` saves it. The experts still get those. The verdict is `incomplete` with `summaries` set, so no format changed. One case remains: an algorithm that fails on every event without the board sends them all to quarantine whole, as any storm of failures sends whole events to `debug`.

**A judge task's memory.** A task held all its summaries until it wrote its result, and one summary can have 8 MiB. In a test with 250 MiB of them, it held 251 MiB, and now holds under 80. Only the last of these options was built.

| Option | Against it |
|---|---|
| Judge the events again while writing | An algorithm that gave another answer the second time would fail the task for ever |
| Judge and write in turns | A store ends a write that stays silent, so slow algorithms would fail the task for ever. A store's failure would also repeat all the judging |
| Leave the other events undecided | Each further task would copy them all again |
| **Put the summaries beyond 32 MiB in a nameless file** | A hot stream needs room on the farm's disks |

The events in flight come on top of that: a pipeline's chunks, and a window of 64 events. Their number does not depend on the segment.

## The limit on a block

A segment's sheets and index could have 256 MiB together, which we estimate at 30 to 40 million summaries. A hot stream would have left its block open for ever. A refusal by measured rates cannot prevent that, since a hot stream is one that nobody foresaw. So a segment with summaries may use all 32 bits of its trailer, and control refuses a menu that could pass 800 million with every cut open. The cost is that a site at 30 MHz with blocks over 26 s must shorten them, or sample those lines. No block of that size has been run; a test fills the tail past 256 MiB with long sheets.

## Measurements

Unless they say otherwise, they were made on three cores of a machine whose load average was between 47 and 240, so the times are long and noisy.

**Real CMS muons**, 14,000 events, with three farm nodes killed and a rack of stores wiped. A twin saved the stream whole.

| | Whole | Summaries |
|---|---|---|
| Rows, each once | 2,786 | 2,786 |
| Bytes at the destination | 334,722,679 | 646,323, or 0.19% |
| Medians of the J/ψ and the Z | 3.0897 and 90.8226 GeV | The same |

pyarrow found all 63 shared columns equal, in the export and from the transferred copy, leaving aside `menu` and `saved_whole`. uproot was not to be had, so ROOT files were read only with groot, in the package's tests.

**`heavy-output.yaml`** at 3,000 events a second, in turns. It took 5.12, 4.60 and 5.26 CPU-s/GB without summaries, and 4.99, 4.97 and 4.81 with them. The difference is below the noise of about 7%. At that rate much of the time is fixed cost. So it was run again at its own 20,000, in turns, on an idle machine of 32 cores. It took 2.115, 2.089 and 1.983 CPU-s/GB without summaries, and 2.011, 2.205 and 2.076 with them, and all six fills passed. The means differ by 1.7%, which is within the noise, and the aim was at most 10%.

**Archiving** a million summaries from 2,000 results in memory takes 1.2 s, and holds 13.6 MB (`BenchmarkArchiveSummaries`). The writer used to fetch 64 events at a time. Its window now doubles while the events are small, and falls back if a fetch passes 16 MiB. The first rule let a window reach a whole parcel's size, which an existing test caught.

**Exporting** one block of a million summaries, with every column (`BenchmarkAMillionSummaries`):

| Step | ROOT, rows/s | Parquet, rows/s |
|---|---|---|
| The block's verdicts are read first, and windows of IDs are then encoded in parallel | 255,000 | 177,000 |
| Verdicts are read a window at a time, and sets are intersected from the smaller side | 469,000 | 294,000 |
| The windows share the decoded index, and the lines' columns are encoded once for each kind of verdict | 450,000 to 491,000 | 261,000 to 276,000 |
| The shared index is in chunks, and a row remembers its last algorithm | 537,000 | 294,000 |

The first step was quadratic, since every window went through the whole block's IDs and index. We expected the third step to save a third of the time, and the noise hid whatever it gained. [Two more steps](checks/summaries.md#the-speed-of-an-export) followed. The part that cannot run in parallel is the decoding of the verdicts, at about 0.5 s for each million. Over half of Parquet's time goes to zstd and to boxing values for its library.

A last round ran on three cores of the idle machine. It made four changes together, which were not timed apart. Sets that are in step are intersected without searches, and so is the index read. A candidate's column is found once for a batch, and not by name for each row. Parquet's row groups reuse their buffers.

| | ROOT, rows/s | Parquet, rows/s | Parquet, bytes a row |
|---|---|---|---|
| Before, three runs | 831,000 to 981,000 | 480,000 to 486,000 | |
| **After**, three runs of ROOT and one of Parquet | 1,031,000 to 1,106,000 | 568,000 | 91 |
| With zstd's fastest level, three runs | | 579,000 to 657,000 | 122 |
| With Snappy, one run | | 684,000 | 157 |

So ROOT meets the aim of a million rows a second, and **Parquet does not** on three cores. It does on eight: a later build gave 1,239,000 to 1,280,000 there and 567,000 to 571,000 on three, in three runs each on an idle EPYC. We guessed that measured values shrink as little at one level as at another, and that was wrong: the fastest level gains a tenth in speed for files a third larger, so the default stays. Even Snappy is far from the aim, because the library takes each value as an object of 24 bytes, and each list as a row of its own. Reaching it would take writing the pages ourselves, as is done for ROOT's baskets.

## A general compressor

zstd was tried once, on one core, on one store's archives of `heavy-output.yaml` with summaries: 168 MB, of which 1.8 MB were 4,623 summaries. Nothing was built.

| What is compressed | Fastest level: size, MB/s | Default level: size, MB/s |
|---|---|---|
| Archives, a MiB at a time | 93%, 268 | 91%, 110 |
| Each summary by itself | 101%, 34 | 97%, 16 |
| Summaries, a MiB at a time | 52%, 191 | 44%, 124 |

Packing takes the same archives' events to 70% at over ten times the speed, so zstd has nothing to offer for this detector's hits. Summaries shrink only in bundles, in which one bad record would cost thousands of events. A real detector with sparser payloads may differ.

## What each reader says of summaries

This detail comes from [the manual](../docs/summaries.md), which keeps what a user must know.

If a run's menus differ in what the stream keeps, its files have the columns of all of them, except for `ALGORITHM_fired_LINE`. A row has no candidates in a table that its own `menu` does not keep.

`kestrel export --stream quarantine` has rows for both its whole events and its summaries, in ROOT or Parquet. In a row with `summary_only`, `failed_ALGORITHM` is set for each table that the summary does not have. `kept_boards` is as above.

| Command | What it says of summaries |
|---|---|
| `events --summaries` | It reads every copy of each. It gives `id`, `streams`, `lines`, the rows of each of the `tables`, `failed_tables`, `kept_boards`, `masked_boards`, `whole`, `bytes`, `sha256` and `stores`. The hash is of [the summary](../docs/formats/segment.md) followed by the kept fragments. With `--quarantine`, it lists the summaries of incomplete events |
| `decisions` | `summaries` names the streams that keep one. `streams` names only those that saved the event whole |
| `status`, the control room | The stream's rate is that of its summaries |
| `blocks --json`, `run list --json` | `summaries` counts the events that have one, and `stream_summaries` counts them by stream. `saved`, `streams` and `lines` count only whole events |
| `replay` | It judges the saved events again, and counts the others as `not_replayable` |
