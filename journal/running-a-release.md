# How a release is run

## The problem

[The boundary](the-boundary-of-a-release.md) was chosen first: a release is a process that computes tables for batches of events, in rounds. That left open where the evaluator runs, and how a release that takes 90 s to set up survives crashes and menu switches.

Before this change each judging child held the evaluator and the algorithms. It parsed every menu again, and called an algorithm's `New` when an event first needed it, three or four times with its checks, while the beam waited.

## Where the evaluator runs

| Option | Why it was or was not chosen |
|---|---|
| Keep the judging child, and give each child a second process for the release | Every batch would pass through three processes. The node, which has the watchdog, would have to relay descriptors and states to the child. Built-in algorithms would have kept a second path. Not built. |
| Run the evaluator in the node, and put the built-in algorithms behind the boundary too | Chosen. |

The second option deleted the shared slots, the encoding of outcomes and plots, the protocol by which `export` and `menu try` asked a child questions, and each child's copy of every menu. The evaluator needs no isolation, since its formulas count their steps.

It has two costs. Stage two's formulas no longer run at low priority, although they are paced by a worker that does. And a goroutine has no clock for its processor time. A formula is therefore charged its wall time, but no more than its steps could have taken. Without that bound, a node that was paused for 4 s in a formula would set a sound event aside.

The first version woke one more worker for each 2 ms of expected work, as before. In the reference scenario at 80,000 events/s on 32 cores, taken in turn, the farm cost 0.83, 0.96 and 0.85 CPU-s/GB before the change, and 0.88, 0.95 and 0.79 after it. The machine's speed varied more than that difference. Divided by the cost of the unchanged roles in the same run, the farm took 1.34, 1.37 and 1.35 before, and 1.42, 1.42 and 1.44 after: 5% more, or 3% of the whole job. A profile put the difference in the switches between processes, and only 1% of the farm's time in the evaluator. So a worker is now woken for each 4 ms, which halves stage one's rounds.

The reference algorithms were then run as a sealed release at `24eed83`, in turn with the built-in algorithms at `a6d27dc`, which is from before the engine. The fills ran at 80,000 events/s for 23 s, with no menu switch.

| CPU-s/GB | 1 | 2 | 3 |
|---|---|---|---|
| Before, the farm | 0.742 | 0.710 | 0.734 |
| As a release, the farm | 0.736 | 0.853 | 0.729 |
| Before, all roles | 1.347 | 1.281 | 1.317 |
| As a release, all roles | 1.298 | 1.529 | 1.291 |

The release's second fill shed and spilled, while its virtual processors waited 297 s for their host. Its other two fills saved 165 events, as the earlier version did. `24eed83` also has other changes for speed, so this does not give the engine's cost by itself.

## Set-ups

All of a worker's algorithms are set up before it gets an event, and a node says that it can run a menu only once its workers are ready. So a failed set-up counts against the node. Before, it sent every event to `debug`.

A crash must not cost another 90 s, and 64 workers must not load 64 copies of a model. Threads in one process would share the model, but one crash would end them all. So a process is set up once and then forked, as ATLAS's AthenaMP does. Threads do not survive a fork. A key in the release's settings could have said whether forking is safe, but a wrong value would hang the workers. Kestrel counts the process's threads instead, and forks it only if there is one. That was not enough. A review found that forked workers also share their position in any open file, so that one worker's read would move another's. A process with an open file is therefore not forked either.

A wrong guess was that nodes could keep their answer that a menu is ready. A node puts unused menus away, so control could then switch to a release that no node had set up any more. Now a node repeats the answer only while control keeps asking, and each question keeps the menu set up.

## A crash in a batch

The first version kept the tables that a dead worker had finished in earlier rounds, and judged the other events from them. A test whose algorithm overwrites the shared tables and then aborts showed the fault: about 100 of the test's first 150 events were rejected wrongly. Now every unfinished event of a dead worker starts afresh. That repeats at most about 20 ms of work, or one batch.

Code that overwrites memory and does *not* crash can still change the tables of its batch. That is so in any framework that runs events in one process. Replay finds it.

## The same bits with and without AVX-512

ONNX Runtime's own kernels have no switch for their instructions, as far as could be found. A tolerance in the comparison was rejected, because an event that lies on a cut would then be decided differently on two machines. The example instead keeps every input, weight and activation a whole number, and every sum below 2²⁴. Its checksum is the same natively with AVX-512, under QEMU as a Haswell and as a Nehalem, and for batches of 1 and 64. A version with ordinary floats was not tried.

## A model's speed inside Kestrel

The example's network takes 1,166 µs for one image, and 78 µs for each of a batch of 64 (one run each). Slices of 240 events of the full detector were then judged by a pool with two workers, in turn with `model_alone` on batches of 64, on two cores of a crowded machine. Kestrel's figure is the processor time of all its processes, and includes decoding the hits.

| Microseconds for each event | 1 | 2 | 3 | 4 | 5 | Median |
|---|---|---|---|---|---|---|
| In Kestrel | 120 | 122 | 126 | 130 | 129 | 126 |
| The model alone | 122 | 123 | 99 | 131 | 103 | 122 |

The medians are 3% apart, and the two worst pairs 27%. `menu try` at first gave the network one event at a time, and so reported 1,007 µs. It now makes batches too.

## A large release under beam

In one run at 500 events/s with three farm nodes and stage two held, a release of 548 MB whose set-up slept for 90 s replaced the example. `release put` took 106 s and `menu switch` 115 s, during which a farm node was killed. A farm node and a control node were killed afterwards. There was no dead time and no prescale, and the worst residence until then was 229 ms. Both runs replayed identically from a transfer, with the site deleted.

## The queue

The first queue looked at every waiting job at every event. A test with 4,596 batches of one event then did not end within three minutes, and now takes a few seconds. A job is settled only when it changes, and the search for work stops when no worker is free.

## When a worker is kept, replaced or shared

This detail comes from [the manual](../docs/releases.md), which keeps what a user must know.

A worker is never ended to save less time than its replacement takes. If an event holds up stage one for 100 ms, the event is parked as a `suspect`, and its slice goes on with other workers. The worker that was left behind finishes the event, and then takes new ones. It keeps its slice's memory meanwhile. Once a node can spare no further slice, it gives such workers copies of their events, which costs some speed. The same holds while a Go worker calls `New` again after a panic. A crash, a hang, a Go panic or a call of `kestrel_fail` still costs a set-up, so keep those rare if your set-up is long and cannot be forked.

A failure counts against an event only once a fresh worker has repeated it. If the program cannot be forked, each failure therefore costs a set-up, and its event stays parked meanwhile. When a Go program keeps panicking, the node uses copies of one fresh worker instead, unless the program has called C code, left a file open or started a goroutine. Only if the set-ups fall behind while the buffer is half full do such events [share a worker](../docs/promises.md). A worker that keeps reporting failures is replaced, since it may have leaked its memory, and failures that fresh workers do not repeat switch no line off. Every process that a worker has started ends with that worker, also if its node or command is killed.

Code that sends signals, as some runtimes do, runs best on Linux 6.12 or later and with the present `kestrel.h`. Otherwise the node has to approve each signal, and another signal can interrupt that. The node then logs a warning, judges those events again, and no longer forks the program.
