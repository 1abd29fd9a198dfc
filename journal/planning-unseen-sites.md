# The planner against sites that it was not fitted to

The aim was the top rate within a quarter, and the bottleneck. Each plan was made first, with `--given --lag 0s`. `kestrel search` then took fills of 17 s, one at each rate.

## What the plan lacked

It named no bottleneck. Its ceiling was the planned rate scaled by its loads, so idle costs made the ceiling depend on the rate that was asked about. It now searches for the rate that uses something up, and names that.

## First round, on virtual machines

| Site | Planned | Passed, failed | The report named |
|---|---|---|---|
| Four readouts on links of 400 Mbit/s | 1,666, a readout's link | 2,240, 2,440 | A readout at light loads, and the farm, which was idle, at the limit |
| Three stores on disks of 8 MiB/s | 3,149, a store's disk | 2,430, 2,650 | The stores |
| Two farm nodes of three cores, with 24 KB events and 300 µs of stage one | 14,817, the farm's cores | 6,460, 7,050 | The farm |

None was surely within a quarter. The readouts had begun to pack their pieces to 70% of the bytes, which the plan now counts: it gives 2,380 for the first site, but is fitted to it.
We first took the saving off the load. Packing has a budget, so that load grew faster than the rate, and a site chosen for 70% had a ceiling below what that promises. The saving now raises the link's capacity.

The other two misses stand. The disks wrote about a fifth more than the stores did, presumably for their syncs. The farm's machines gave a quarter of their time to their tunnels and hosts, and the site spilled with 10 to 30% of them idle.
A planner cannot know the first of those unless it is given fewer cores, and it has no model of the second.

## Second round, on new sites

`bench/size/plan/search.sh` ran these on four cores of one machine, with shaped links in a network namespace.

| Site | Planned | Passed, failed | The report named |
|---|---|---|---|
| Three readouts on links of 200 Mbit/s, with 60 KB events | 1,785, a readout's link | 1,700, 1,850 | A readout, at both rates |
| Three farm nodes of one core, with 200 µs of stage one | 11,319, the farm's cores | 9,810, 10,700 | The farm |

The plan is 5% and 15% above the highest rate that passed. Both sites are small, and each has one plain limit. The plan was not compared with a large site again.
