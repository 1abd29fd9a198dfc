# Decisions that depended on the worker

A decision is meant to be a function of the event and the menu. Five known bugs let something else in: a timer, an earlier failure, a clock, a disk, or a change of code under the same version.

## A signal to itself

Each `kill` of a release was referred to the node, and a timer's signal could interrupt the wait. A script lost 9 to 13 of 4,750 protected events that way.

| Option | Outcome |
|---|---|
| `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` | Not tried. It covers only the time after the node has received the call. |
| One Landlock scope for a program and all its forks | A forked worker could signal its parent, which [was a bug before](bugs/forked-worker-signalled-its-parent.md). |
| A filter with the process's own number, and no forks | Exact on every kernel, but each worker would need its own copy of every model, which a sound site may have no memory for. |
| A scope for the program, and a narrower one that each fork enters | Chosen. |

The fork's scope needs code in `kestrel.h`, and stored releases lack it. The node therefore sets a variable, which a new header answers in its hello. A program that could be forked and does not answer is started again with the referrals, before its set-up. An older node does not set the variable, so new releases run there too. A scope lets a worker signal its own children, so the referrals now allow that as well.

The old fault remains before Linux 6.12, and for old programs that can be forked.

## A storm of failures

[A proof](bugs/spent-workers-sent-sound-events-to-debug.md#what-remains-a-storm-of-failures-w5) shows that suspects must share workers in a storm that lasts. But they did so after 5 s, while the buffer could have held them for hours. They now wait until it is half full, which is just before the dispatcher sheds events.

We first applied that to all programs. `TestBrokenLineCostsOnlyItself`, in which a Go algorithm panics on most events for a few seconds, then took 164 s on three cores, all of them busy with starting processes. So one broken line would have held up its run's blocks for hours on a real site. A Go worker already discards the algorithm after a panic and calls `New`, and Go's leaks end in a crash, which always gets a fresh process. Only a global variable can carry the damage. Go therefore keeps the old rule, and that case stays a known issue.

## A clock, or another event's table

This cannot be prevented, since libraries need clocks. Stage two already repeats stage one on another node for every parked event, but nothing looked at a rejected one, or at stage two. Each farm node now judges a sample of both again in a worker of its own. It is the same node, since sending events elsewhere would spend the network, and the release's sample and the parked events already compare machines.

It costs one more worker on each node, a copy of at most 100 events a second, and at most 1% of the workers' time at idle priority. Only outcomes are compared, so a wrong number is found once it has changed a sampled decision.

At first that worker was set up at ordinary priority, like the others. But it starts with a menu's first event, so a release that cannot be forked took a core from the beam on every node at once. With a set-up of 8 s, on a node of one core that was 70% busy, the worst residence rose from 73 ms to 1.15 s, and the readout spilled. Its set-up now has idle priority too, which gave 73 ms again. The cost is that a busy node begins its checks later. Stage two's workers are still set up at ordinary priority, since a switch waits for them.

## A disk, where the node may not lock memory

| Option | Outcome |
|---|---|
| Refuse the release | With the usual `ulimit -l` of 8 MiB, no Go release would run without root. A site that worked would stop at its next restart. |
| Copy it to `/dev/shm` | Containers make that small and forbid running programs from it, and a killed node would leave the memory in use. |
| Read `/proc/self/pagemap` after each batch | 32 µs for each MiB, in [an earlier prototype](bugs/changed-model-went-on-deciding.md). |
| Map the files, call `MADV_POPULATE_READ` after each batch, and count the page faults | Chosen. A look at 64 MiB takes 0.66 ms with small pages, and 5 µs where the file system uses huge ones. |

Linux unmaps a page before it drops it, so no fault means that no page was read again. After a fault the file is hashed before the batch counts. One look serves all the batches that wait for it. A node watches at most 256 MiB in this way, so that the look stays under 3 ms. Larger releases need the lock, and stay a known issue without it.

## Changed code

A test now hashes the tokens of the built-in algorithms' source, and fails until a list has a line with higher versions, or with a reason why no row can differ. It cannot check that reason, but no change passes unasked. Old menus whose own algorithms are in no release can no longer be the target of a move, and `upgrade finish` waits for their backlog, so a site at version 3 decides nothing under one.
