# Production's rate, each role's load, and three fills

Each dimension ran alone, at about one, three and ten times a small size. The scenarios are in `bench/size`. A figure is one run, on a shared 32-core AMD EPYC unless the text says otherwise.
[two-thousand-nodes.md](two-thousand-nodes.md) has the number of nodes, and [production-size.md](production-size.md) a block's size.

## 30 million IDs a second

A builder made an outcome of 88 bytes for each event, in new memory that the collector had to scan, and then a verdict for each, which the sheet joined to the last.
The outcomes now stay with the slice's slot, and a run of like outcomes makes one verdict. Only the two changes together were measured. These fills of `ids.yaml` lasted 16 s, with a farm node killed:

| Events/s | Farm, ns an event | Of which bookkeeping and collection | Readout, ns | Worst residence |
|---|---|---|---|---|
| 3 million | 360 | | 59 | 56 ms |
| 9 million | 233 | | 41 | 120 ms |
| 30 million | 157 | **70** | 30 | 91 ms |
| 30 million, before | 318 | 216 | 30 | 162 ms |

The rest is mostly receiving and verifying. A whole minute at 30 million, with six farm nodes killed, lost and spilled nothing, with a worst residence of 168 ms.
At 60 million, with other work on 40% of the machine, a fifth of the beam was dead time.

## Slices

`small-slices.sh` builds the product with slices of 99 small events, so that the dispatcher, a readout and the stores get production's messages without its bytes. The dispatcher is killed half way. These ran on virtual machines.

| Slices/s asked | Builders | Result |
|---|---|---|
| 3,100 | 82 | Passed, 172 ms |
| 9,200 | 82 | Passed, 202 ms |
| 30,700 | 82 | A third dead; about 16,000 a second were built |
| 61,600 | 194 | 38% dead; about 34,000 a second were built, on 0.9 cores of the dispatcher |

We first blamed the readout's tunnel. But both overloads built about 200 slices a second for each builder, so the likelier limit is a builder's three slots over the round trips. Production asks 15 a second of each.
A run with 480 builders would tell, and has not been made. **A takeover at production's rate of slices is therefore not shown.**
The dispatcher's benchmark over 2,000 sockets reached only 30,000 to 31,000 slices a second on eight shared cores here, and `6bf5b62` 33,000.

## Each role

| Load | Cores at a tenth, three tenths and all of it | At the full load |
|---|---|---|
| A mean board: 7.5 GB/s in 30,700 grants a second, on 2,000 connections (`BenchmarkOneBoard`) | 0.6, 1.2 (on a virtual machine) and 3.1–3.4 | Nothing missing in 2 of 2, worst 254 ms, with eight threads a process on a quiet machine |
| A builder: 15,000 events/s from 480 readouts, with stage two (`builder.yaml`) | 0.9, 1.1 and 1.9 | Passed, worst 637 ms, busy 87% of its time. The fill at three tenths spilled 1,212 events, on a machine with other work |
| A store: 1.2 GB/s of parked events, and half of that to stage two, in memory (`store.yaml`) | 0.2, 0.4 and 1.4 | Passed, worst 143 ms, with a farm node killed |

With 12 builders and slices of 4,000 events, as the benchmark was before, the readout took 2.2 to 2.4 cores, and 5.1 to 5.7 when it was fed over TCP. The second was not measured again.

With 32 threads a process on a busy machine, the board lost 37 to 51% in three runs of three. It also lost 37% on a virtual machine whose eight cores were all in use.
Once the board is late, all 2,000 grants wait, and each mark wakes them all. The profile showed them queueing for the buffer's lock, so we tried a lock that readers share.
That lost 63% twice on the busy machine, where the time moved to the channel on which they wait, and changed nothing on the quiet one. It was dropped. With it and 200 connections, nothing was missing on the busy machine.
Waking only the grants whose events have come was not tried. A readout should have its machine to itself.

A hot board is 4.8 mean boards, with as many grants. By arithmetic it needs 288 Gbit/s, 72 GB of memory and at most 16 cores, which a server with a port of 400 Gbit/s has. So a board is not dealt among readouts. No such server was at hand.

## Three fills and a thousand runs

`long.sh` took 130,000 blocks in 1,002 runs, and killed a farm node every 50 runs.

| After fill | Largest readout, farm node, store and control, MB | A store's files | Control's disk, MB | `status`, bytes | `run list`, bytes |
|---|---|---|---|---|---|
| 1 | 12, 15, 59, 43 | 28,861 | 139 | 12,800 | 40,195 |
| 2 | 13, 15, 78, 49 | 57,911 | 200 | 12,451 | 80,275 |
| 3 | 13, 16, 96, 57 | 86,809 | 200 | 12,947 | 121,358 |

Open files and threads stayed flat. A store keeps one archive for each of its blocks until the run is freed, and about 600 bytes of memory for each. One of production's 200 stores gets 432 in a fill.
The leader grew by 7 MB a fill. We did not find whether that is the runs, or the manifests that it caches for readers. A farm node leaves one small file of metrics for each start.

## A change of leader under a backlog

`BenchmarkNewLeader` has three real members and 200 model stores, and measures the longest time in which stage two commits nothing.

| Backlog | Machine | Pause | Of which until the ledger is loaded |
|---|---|---|---|
| 24 minutes | Four shared cores | 6.8 s; 34 s when they were overloaded | 2.3 s |
| 72 minutes | The same | 21 s | 7.5 s |
| 4 hours, with the change below | Eight cores of a virtual machine | **58 s** | |

The rest is the mirrors' snapshots, for which leases wait, since only a term that the stores know may name segments. A fifth of a snapshot went on formatting each segment's name twice, and that is mended.
Before it, a leader that had recovered the same records took 29 s to load them and 47 s more to accept a command, on another such machine.

Seconds are out of reach without two changes, and neither was built. Followers would have to keep a ledger ready. And leases would have to go out before the snapshot, with names that are unique only by the clock.
The pause costs no event, and a minute adds 0.4% to that backlog, so we kept the exact rule.
