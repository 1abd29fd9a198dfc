# An hour's fill

A real fill lasts twelve hours, and the tests' last seconds. A leak of one descriptor for each fault would pass them all.

[`hour.py`](../bench/production/hour.py) takes [an hour](../bench/production/hour.yaml) at 4,000 events/s of 12 KB, with summaries, 40 histograms, and movers that copy and free every block. Stage two is held for the first half. Farm nodes are killed every 20 s. Every two minutes there is one of each other fault: kills or pauses of every other role, a silent board, a new menu, and the reboot of a rack.
Killing a process would hide its leak, so the kills spare rack 2, and leaders are paused. Every 10 s the script records each node with the processes that it has started.

## The result

It was run once, with `52283076` and seed 263607829, on four cores of a busy machine. It **passed**: 14.4 million events, 451 steps, no dead time, nothing shed, a worst residence of 990 ms, and a clean audit. The backlog of 1,800 blocks drained in 62 s under beam.

These are the nodes that were never killed. Each entry is the most in ten minutes. The backlog grew in the first three and drained in the fourth, and the last includes the audit.

| Node | Memory of its own, MB | Threads | Descriptors | Files |
|---|---|---|---|---|
| `readout-2` | 47, 49, 50, 51, 48, 48 | 16 to 17 | 47 to 48 | 15, 20, 20, 20, 11, 11 |
| `farm-2` | 76, 75, 86, 91, 84, 82 | 46 | 142, 142, 157, 171, 159, 158 | 5 |
| `farm-5` | 69, 73, 86, 90, 88, 86 | 44 to 45 | 154, 154, 174, 182, 168, 167 | 5 |
| `store-2` | 67, 63, 86, 82, 60, 61 | 14, 16, 17, 18, 18, 18 | 59, 48, 73, 89, 59, 59 | 1,141, 2,399, 3,474, 2,786, 1,535, 1,810 |
| `store-5` | 64, 62, 82, 66, 78, 63 | 14, then 17 | 50, 52, 71, 92, 55, 53 | 1,086, 2,252, 3,535, 2,822, 1,529, 1,822 |
| `control-2` | 50, 63, 74, 85, 73, 85 | 10 | 61, 59, 61, 68, 60, 69 | 13 to 15 |
| `mover-0` | 12, 13, 68, 113, 85, 89 | 8, 8, 10, 31, 31, 31 | 11, 11, 39, 51, 27, 26 | 3, 3, 15, 15, 7, 8 |

Threads, descriptors and processes level off in every role. A readout's extra files are the menus of open blocks, and went with the backlog. A store's files are data: the backlog, and then each freed block's decisions. Control's least memory in two minutes was 44 MB before the drain, and 45 to 57 MB after it.

**A mover's memory does not quite level off.** Its least in two minutes rose from 35 MB after the drain to 56 MB at the end, or by about 12 KB for each block. We take that for the run's two manifests, which it holds whole and which had 4.9 MB as text, but did not take a heap profile. At that slope, twelve hours in one run would need about 0.5 GB. This was not changed.
