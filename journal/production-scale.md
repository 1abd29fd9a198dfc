# Finding what breaks at 30 MHz without 2,000 machines

## The problem

Production is 3.6 TB/s, which no test can move. But the dispatcher and the ledger never see an event's bytes, and each is a single
point through which everything passes. ATLAS's one supervisor and CMS's event manager work at 100 kHz; here 31,000 slices a
second stand for 30 million events. So these two can be run at full size, and beyond, on one machine.

## Options

| Option | Verdict |
|---|---|
| Benchmark the ledger alone, with a load of the expected shape | Done first: 15,000 segments a second where 120 are needed. It passed, and hid the first three faults below |
| Scale the fill down, and multiply | Not tried. It cannot show a cost that grows with the square |
| **Let the real dispatcher make the load, through the stores' real accounts, into the real ledger and etcd** | The shape of the load is then a result and not a guess |

The figures come from a 32-core machine with a load average of 70 to 220, so times are rough. [capacity-runs.md](capacity-runs.md) has the current ones.

## What broke

**Segments were too small.** A segment stays open for 16.7 s on 2,000 builders, so that the ledger gets 120 a second. But it also ended
at 128 MiB, which a production builder parks in 2.2 s. Four hours would have been 13 million segments. This showed while writing the
model, not in a run. The limit now grows with the time, up to 1 GiB.

**The claimed set was stored whole with every commit.** The guess was that it has a few ranges. But a builder's segment has one slice
in 2,000 for 17 s, so by arithmetic the set's front has some 80,000 ranges, and a commit can come every 5 ms. Each range claimed also moved all those after it.
Under twice production's load that leader used up its 20,000 open files, and the benchmark did not finish (one run).
Now a commit stores only its own claims, and the records are merged when they hold twice their union. An offer is merged in one pass.
The two changes were measured only together. A record for each block was considered, and would save nothing: each segment touches 17 of them.

**Reading etcd was quadratic.** It counts all remaining keys for every page of a range. In pages of 10,000, 0.44 million records took 5.6 s
and 1.76 million took 99 s. One range with no limit takes 10.7 s.

**A new leader parsed JSON.** Segment records are now uvarints, and are read in order of arrival, so that each goes to the end of its
lists. For 2 million segments of one block each, the rebuild went from 17.9 s to 6.2 s, and a record from 108 to 64 bytes. What remains is
mostly inserting into maps. Production's segments have 17 blocks each, and 1.7 million take 11 to 17 s.

**Every grant carried the whole released set.** With thousands of slices finishing out of order that was 3.4 KB on each of 480 grants a slice, or
210 MB/s into each readout at 60 MHz. Grants now carry the 128 longest ranges, in 530 bytes. The oldest ranges were the other choice,
but after a rack's death those are the gaps between lost slices, and the live beam would not be released. A short range now waits for
its neighbours or for the next Sync; what that adds to residence was not measured.

The dispatcher's own logic needed no change: one goroutine has about ten times what 60 MHz asks.

## What is left

A change of leader at the full backlog stops stage two for 20 to 30 s, though not the beam. Followers that kept a ledger ready would
avoid it, at the cost of a second way to apply every change. Closed blocks stayed in the ledger, so that pause also grew with each fill,
until [they were filed](filing-closed-blocks.md).

## The planner

Its costs were first fitted to two fills on 129 machines, assuming that a message costs a readout the 46 µs that it costs a builder. A later
fill on 500 machines tested that: the farm was within 4%, but readouts used 52 cores where 32 were planned. With that fill in the fit, a
message costs a readout 190 µs, and its bytes 0.53 s/GB.

| Cores in use, planned / measured (* in the fit) | Readout | Farm | Store |
|---|---|---|---|
| 25,000/s, 129 machines, 480 readouts | 18.6 / 18.9* | 5.8 / 5.9* | 0.67 / 0.70* |
| 75,000/s, 129 machines, 60 readouts | 9.2 / 9.3* | 10.1 / 10.3* | 0.94 / 0.95* |
| 100,000/s, 500 machines, 480 readouts | 51.4 / 52.5* | 22.2 / 21.4 | not compared |
| 70,000/s, 128 machines, 60 readouts | 8.7 / 9.6 | 9.6 / 10.2 | 0.91 / 1.23 |

CPU time alone would have put the ceiling of 129 machines at over 400,000 events/s. They broke near 90,000, since the network's cost lies
outside the processes. The speed that bare sockets had got there, 1.55 Gbit/s, given as the link's, predicts 88,000.

After [the work on the tail](the-tail.md) the same costs were 1.2 to 2.2 times too high for fills on 30 to 660 machines. A new fit came within a few percent of four of them, with
0.21 s/GB and 60 µs a message for a readout. We did not take it: one readout at 7.5 GB/s on a large machine really uses 4.0 cores, which is the old 0.53 s/GB,
and production is sized from such machines. A planner that errs should err high.

## The half-hour fills

The first, at 1,500 events/s with stage two about two minutes behind, lost 10,122 of 2,790,000 events as dead time after minute 23.
Benchmarks were using the same disk, and stores took up to 3 s to confirm; that is the likely cause, and it was not proved.

The second had a machine to itself, and we sized it wrongly: we guessed that stage two would clear three minutes of backlog in the
2 s that it was given, and it cleared about one. So it shows flat memory under a deep backlog, and the ladder to its end, but not a fill that
passes: at 3,000 events/s the backlog grew to 21 minutes, and after 29 minutes 38,684 of 5,430,000 events became dead time.

Switching stage two on and off was the mistake, since its speed when on depends on the machine. The third fill holds it once, for five minutes, and
gives it a cost at which four workers just keep pace, so the backlog stands by itself. That passed twice, on two seeds and commits, with worst residences
of 183 and 184 ms. A run between those was lost with its machine; it was clean when last seen, at 14 minutes. The figures are in [capacity-runs.md](capacity-runs.md).
