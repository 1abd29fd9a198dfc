# The runs behind the planner and the production figures

`kestrel plan` against real fills, a long fill with a backlog, and production's load on the dispatcher and control.
[production-scale.md](production-scale.md) has what they broke.

## Measured: the planner against real fills

Cores in use, as planned / as the fill's `cpu_s` gives, for the [fills on many machines](many-machines.md). The costs in
`internal/offline/capacity/model.go` are fitted to none of these. Each fill ran once.

| Fill | Readout | Farm | Store |
|---|---|---|---|
| 25,000/s, 30 machines, 14 readouts | 2.3 / 1.6 | 3.3 / 2.1 | 0.40 / 0.33 |
| 97,000/s, 130 machines, 60 readouts | 11.7 / 7.4 | 13.4 / 8.8 | 1.3 / 1.1 |
| 200,000/s, 660 machines, 480 readouts | 58 / 47 | 34 / 26 | 4.0 / 3.3 |
| 350,000/s, 500 machines, 192 readouts | 78 / 36 | 57 / 40 | 5.5 / 4.7 |
| 450,000/s, 659 machines, 168 readouts | 90 / 48 | 71 / 50 | 7.4 / 4.9 |
| 10,000/s on one 32-core machine, 8 readouts, planned for slices of 4 MiB | 1.21 / 1.37 | 1.42 / 1.81 | 0.59 / 0.64 |
| 1,500/s on that machine, 2 readouts | 0.16 / 0.29 | 0.20 / 0.36 | 0.28 / 0.20 |

On many machines the planner is 1.2 to 2.2 times too high. It is low at small rates, where idle costs count. `cpu_s` leaves out the network's work
outside the processes, which is most of the load on one-core machines. The planner takes that as a slow link: 2 Gbit/s here, and 4 for a hot board's machine.

| | Planned | Measured |
|---|---|---|
| Ceiling of 30 machines | 26,200/s | 25,000 passed and 27,000 failed; on slower machines, 22,000 and 25,000 |
| Of 130 machines | 114,000/s | 97,000 passed, with the busiest machine at 98% |
| Of 500 machines | 417,000/s | 350,000 passed for 30 s, but 300,000 failed in 70 s |
| Bytes written to stores at 25,000, 200,000 and 450,000/s | 200, 1,598 and 3,596 MB/s | 203, 1,621 and 3,659 MB/s |
| Buffer after stage two is held for 60 s at 200,000/s | 45% | 46% |
| Its drain | 5.8 s, with no beam | 20 to 26 s, under beam and with a store destroyed |
| First prescale at 1,500/s, with 3 stores of 256 MiB | 40.3 s | 39.1 s |
| Outage absorbed with 512 MiB of spill, the farm paused for 14 s | 8.0 s | 7.5 s: 9,821 events were lost, which is 6.5 s of beam |

The planner takes a role's machines to be alike, so its ceiling is high where one readout is slower than the rest. The default `--load` of 0.7 covers that on 30 and 130 machines.
On 500 it gives 292,000 events/s, which leaves little or no margin.

## Measured: 30 minutes with a standing backlog

```sh
kestrel fill long.yaml --site long-site.yaml --host 127.0.0.1   # both files are in bench/sites
```

This takes 5,000 events/s of 120 KB for 1,810 s, with stage two five minutes behind throughout. A farm node is killed and one stopped every 30 s,
control's leader is killed four times, and the menu changes. The figures are from ten cores of an AMD EPYC, at `bf5946a`.

The fill **passed**. None of its 9,050,000 events was dead time, shed or spilled, and the worst residence was 184 ms. All 1,810 blocks were complete
246 s after the beam, and the buffer peaked at 19%. The new leaders loaded the ledger in 8, 9, 16 and 13 ms.

| Largest, sampled every 10 s | Minutes 0–5 | 5–10 | 10–15 | 15–20 | 20–25 | 25–30 |
|---|---|---|---|---|---|---|
| Readout's memory, MB | 1,240 | 1,025 | 1,021 | 1,018 | 1,018 | 1,018 |
| Farm node's, without its children | 127 | 186 | 189 | 187 | 189 | 187 |
| Store's | 73 | 77 | 82 | 80 | 85 | 86 |
| Control's | 54 | 56 | 58 | 59 | 61 | 62 |
| etcd's file, MB | 17 | 18 | 18 | 18 | 19 | 19 |
| Open blocks | 298 | 306 | 299 | 292 | 288 | 282 |

Stores and control grow a little with the blocks that they keep. [Many fills](#what-many-fills-leave-behind) shows how far that goes for control.

## Measured under synthetic load: twice production

Production is 30 MHz on 480 readouts and 2,000 farm nodes; these tests give it 200 stores. The dispatcher and control are the
real code. Builders and disks are models, and no event's bytes move. The machines had 32 cores, and ran nothing else.

```sh
go test -run - -bench TwiceProduction -benchtime 1x -cpu 8 ./internal/dispatch ./internal/dispatch/host
GOMAXPROCS=8 go test -run - -bench Control -benchtime 1x -cpu 20 ./internal/harness/production
```

| Part | Asked | Result |
|---|---|---|
| The dispatcher's state machine, on one goroutine, with ten builders killed or hung a second | 62,500 slices and 91,700 reports a second | 747,000 to 795,000 slices/s (3 runs); 453,000 to 473,000 on a slower machine |
| The same through 2,000 loopback connections, by the clock | The same | Keeps up. Worst wait 0.61, 0.63 and 0.62 s, on 3.0 to 3.2 cores for both ends |
| The released set on each grant | | 530 bytes on average, 671 at most |
| Control: three etcd members, and 2,680 nodes calling over TLS at twice their pace | 2 blocks, 240 segments and about 20,000 calls a second | Keeps up: 2.01, 2.00 and 2.00 blocks/s over a minute (3 runs), never more than 49 blocks open, and no failed call. The leader used 3.9 to 4.6 cores and up to 5,800 open files |
| Its leader is killed, with no backlog | | Half the leases are held again after 3.0, 3.0 and 3.3 s |

These dispatcher figures date from before [succession](succession.md) and [the ladder](the-ladder.md). With the succession in it, the test through connections fell 14 s behind on an idle
8-core machine, since each connection took the dispatcher's lock for one report. With reports taken in batches it keeps up on another such machine: worst waits of 0.45 and 0.51 s on 3.8 cores, against 0.63 s on 3.2 for `6fac9ee` there.
The earlier test left out the rest of its readout's work: serving grants, and calling the other 479 readouts.

### Control's ceiling

`-speed N` runs control's test at N times production. Each member has 8 threads. A block is open for about 48 s of beam when nothing waits. Each speed ran three times, for 30 or 40 s.

| Speed | Blocks/s | Most blocks open | 99% of renewals within | Machine |
|---|---|---|---|---|
| 4 | 3.99 to 4.03 | 50 | 109 ms | 11 cores of a busy one |
| 5 | 4.99 to 5.02 | 51 | 160 ms | The same |
| 6 | 4.28 to 5.14 | 100, and growing | 1.2 s | Its own |
| 8 | 2.12 and 3.37; one run did not end | 185, and growing | 5.6 s, with thousands of failed calls | Its own |

So the ceiling is about five times production. Nodes renew less often when control is slow: at that speed they made 25,000 to 27,600 renewals a second, of 37,000.
Past the ceiling control gets less done, and can use up 20,000 open files. These runs are too short for the ledger to file any block.

## Simulated: a 12-hour fill

```sh
go test -v -timeout 0 -run - -bench TwoFills ./internal/harness/production   # about 20 minutes and 10 GB
```

This runs the real dispatcher, ledger and stores' accounts in simulated time, at 30 MHz. Slices are 16 times their
real size, which leaves each builder one a second. Segments and blocks have their real numbers, and stores report once a second.
`go test` runs a small version.

Stage two stays four hours behind. A second fill of two hours starts at hour 13, with 2 h 39 min of backlog left. There are
10,104 kills and hangs of builders, 47 store deaths (a third of them with the disk lost) and 8 changes of leader.

All 50,400 blocks were complete by 15 h 32 min, from 6.05 million segments, and only their archives were left, each on two racks.
No event waited more than 0.55 s. The buffer, sized so that the lag passes 60%, peaked at 65% with prescale level 2.

| Hour | Segments waiting | Ledger's records, MB | Leader's heap, MB | Rebuild, real s |
|---|---|---|---|---|
| 2 | 864,000 | 95 | 871 | 3.1 |
| 4 | 1,728,000 | 190 | 1,645 | 6.7 |
| 6 | 1,717,000 | 192 | 1,741 | 7.1 |
| 8 | 1,719,000 | 194 | 1,739 | 6.7 |
| 10 | 1,720,000 | 196 | 1,737 | 7.0 |
| 12 | 1,718,000 | 197 | 1,739 | 7.3 |
| 14 | 610,000 | 74 | 760 | 2.1 |
| End | 0 | 4.2 | 104 | 0.01 |

These are from one run on four cores, at `bf5946a`. The heap is the ledger's alone, without etcd's. At the end it is mostly room that the backlog needed: the next leader has 1.5 MB.
Written afresh to a real etcd, the records of hour 6 take 333 MB. A member restarts on them in 7.3 s.
A new leader reads them in 3.9 s and then rebuilds, so stage two pauses for about 11 s. The simulation itself allows 15 s for each change of leader.

### What many fills leave behind

```sh
go test -v -timeout 0 -run - -bench 'Recovery' -benchtime 1x ./internal/harness/production -fills 40   # about 12 minutes
```

A 12-hour fill on 200 stores leaves 11 manifests there, and 110 records of 0.1 MB together in etcd. The leader keeps about 50 MB of manifests for readers.
The benchmark then starts three real control members on empty disks. It ran once, on 32 cores shared at a load average of 100 to 500.

| Lost with control's disks | Records | `kestrel recover`, s | All-clear, s |
|---|---|---|---|
| 40 fills, 1.7 million archives | 4,418 | 3.2 | 8.9 |
| 200 fills, with as many manifests and a tenth of the archives (`-thinning 10`) | 7,044 | 5.9 | 6.0 |
| Four hours of backlog, 1.7 million segments | 1,742,410 | At most 146 | 146 |

Every new leader writes the mirrors afresh before stage two goes on, which for that backlog was about 50 s of the 146.
