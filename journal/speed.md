# Where the processor's time went

At [`baseline`](baseline.md), `building.yaml` cost 1.20 CPU-s/GB, against 0.70 for bare sockets, and did not hold 150,000
events/s. In its profile the four passes over the bytes (generate, copy into the socket, copy out, verify) took 23% of the
machine, and all else 45%. The largest part of the rest was waking threads: 467,000 context switches a second, about 13 for each piece.

Figures are from two 32-core virtual machines. **Fast** was shared with other work, with load averages from 18 to over 300; the probe
of bare sockets gave 219,000–265,000 events/s there, and 285,000 when it was idle. **Slow** ran nothing else, but the probe gave
125,000–149,000 at 1.30–1.48 CPU-s/GB. Each trial is one run with 10–15 s of beam, so small differences mean nothing.

## Designs

| Design | Result | Kept |
|---|---|---|
| Socket calls that Go's scheduler is not told of (`link.Socket`) | Fast, 150,000/s: 1.20 to 0.99 CPU-s/GB | Yes |
| Lending readout pages to the socket with `vmsplice` and `splice` | Fast, 110,000/s: 0.68 CPU-s/GB in two runs, where both that copied spilled. Slow, 110,000/s: three passes, where all three that copied spilled | Yes |
| Slices of 16 MiB, a window of 16 MiB on loopback, generator rounds of 3 ms, a sync every 20 ms | Changed together, so their shares are unknown. The stores went from 0.061 to 0.039 CPU-s/GB (with 25 ms) | Yes |
| Summing an event's size only if its pieces allow it to be too large | Removed 0.108 of 1.33 CPU-s/GB from the profile of `reference.yaml` | Yes |
| One thread for a builder and two for a readout | Fast: 0.684 against 0.675 CPU-s/GB | No |
| Each readout and builder pinned to a pair of cores | Slow: 1.51 against 1.56. Fast: 0.77 against 0.83 at 220,000/s, but 0.79 against 0.72 at 250,000 | No |
| Two threads a node, `GOGC=400` and fewer stage-one children woken | Slow, `reference.yaml`: 1.95 against 1.90 | No |

Lending removed `_copy_from_iter` (0.115 CPU-s/GB) and the zeroing of socket pages (0.053), and added about 0.03. What is left
is the copy out of the socket (0.11–0.13), the generator (0.11), verifying (0.04–0.05), TCP and wake-ups.

A lent page can be released or spilled, and then reused, before a slow builder reads it. Pinning it until then would let a hung
builder hold readout memory. So it is not pinned: every fragment carries its run, ID and checksum, and one that fails is fetched again
by a copy, with a hash. Pieces under 128 KiB, and those from the spill, are always copied.

## Overload

Pausing all 16 builders for 1.5 s at 60,000 events/s (7.2 GB/s, with one disk of 1.5 GB/s) lost events although memory lasts 2 s.
The dispatcher took all that was older than 1.1 s to be on disk and put it last, while it still filled memory. The stores' syncs
also shared the disk's queue with sixteen writes of 16 MiB. One run each:

| | Dead time | Spilled | Worst residence |
|---|---|---|---|
| Before | 3,688 | 47,128 | 5.2 s |
| What is still in memory goes first | 20,934 | 23,208 | 2.5 s |
| And the spill writes 1 MiB at a time | 0 | 9,019 | 1.95 s |

A beam that stays above what the machine can build was not tried again after this.

## Results

Whole scenarios, with their faults. The first three rows are from one sitting, in turn.

| Fast machine | Events/s | Passed | CPU-s/GB | Worst residence, ms |
|---|---|---|---|---|
| Probe | 234,000, 265,000, 219,000 | | 0.80, 0.75, 0.71 | |
| `building.yaml` | 250,000 | 3 of 3 | 0.81, 0.76, 0.68 | 130, 73, 170 |
| `reference.yaml` | 125,000 | 3 of 3, drained in 1.0 s or less | 1.31, 1.27, 1.27 | 634, 367, 265 |
| `building.yaml` | 200,000 | 2 of 3 | 0.81, 0.79 | 160, 127, and a spill |
| `reference.yaml` | 100,000 | 2 of 2 | 1.32, 1.37 | 398, 204 |

One of two unpinned runs at 220,000 spilled too. Both spills came while other work shared the cores and the disk; their cause was not established.

| Slow machine | Events/s | Passed | CPU-s/GB | Worst residence, ms |
|---|---|---|---|---|
| Probe | 145,000, 140,000, 138,000 | | 1.41, 1.46, 1.48 | |
| `building.yaml` | 125,000 | 3 of 3; 145,000 spilled | 1.66, 1.75, 1.75 | 247, 523, 585 |
| `reference.yaml` | 70,000 | 2 of 2; 85,000 passed 1 of 2 | 1.99, 1.97 | 177, 176 |

Production's share for one node, on the fast machine, one run of 10 s each:

| Node | Cores | Worst residence |
|---|---|---|
| One farm node at 15,000 events/s of the reference mix, stage two included | 1.7 | 78 ms |
| One readout that generates and serves one board at 30 MHz (7.5 GB/s), and dispatches | 4.0 | 125 ms |

Ten minutes of `reference.yaml` at 65,000 events/s on the slow machine were cut off by a time limit of 11 minutes before the report, so they show nothing.
Ten minutes at 100,000 on the fast machine passed; 125,000 was not tried for that long.

The target of 250,000 was meant to be twice the peer, whose edge had been measured at 125,000. Built afresh and run in turn with
Kestrel, the peer was clean at 160,000, and Kestrel at 280,000, so the factor is 1.75. Twice the peer would be 320,000, which failed.

## Wrong guesses

- `sendfile` made the probe no faster, so lending was expected to gain little. It was the largest gain.
- Fewer Go threads were expected to help once wake-ups led the profile. They cut context switches by half on the slow machine, and processor time by 5% at best.
- Building what is in memory first was expected to cure the overload alone. It lost more events until the spill's writes were small too.
