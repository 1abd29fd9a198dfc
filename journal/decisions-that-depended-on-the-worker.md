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

Referrals remain before Linux 6.12, and for old programs that can be forked. We looked for a way to make those exact too.

| Option | Outcome |
|---|---|
| Never fork such a program | It costs every old release its shared models, although almost none sends a signal. |
| Kill a fork that sends a signal, and then stop forking | Exact for workers, but it would silently kill the helpers that they start. |
| Stop forking if the program has a handler | A handler can come and go within one call, and many libraries install one for crashes. |
| Trace the calls with `ptrace` | Not tried. Every signal and new thread would then stop the worker, and containers may forbid it. |
| Notice each interrupted referral | Chosen. |

The kernel counts each referral. A thread that waits in `SECCOMP_IOCTL_NOTIF_RECV`, and not in `poll`, gets `ENOENT` for one that has gone, and `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` covers the time after that. After each round the engine waits until `/proc` shows that thread asleep in its call again, which takes 26 µs. If any referral was interrupted, the worker is dismissed with no event blamed, and the round is done again. The engine then stops forking, so a scope or the process's own number lets its signals pass without the node. A program that is never interrupted sees no change.

On an old kernel, signals to a worker's children are still referred. Each interruption of one costs a set-up, but no wrong answer. The tests imitate an old kernel on Linux 7.3, and no real one was tried. Our first version took the end of a program for an interruption, since newer kernels give `ENOENT` for that too.

## A storm of failures

[A proof](bugs/spent-workers-sent-sound-events-to-debug.md#what-remains-a-storm-of-failures-w5) shows that suspects must share workers in a storm that lasts. But they did so after 5 s, while the buffer could have held them for hours. They now wait until it is half full, which is just before the dispatcher sheds events.

We first applied that to all programs. `TestBrokenLineCostsOnlyItself`, in which a Go algorithm panics on most events for a few seconds, then took 164 s on three cores, all of them busy with starting processes. So for a while Go kept the old rule, and a spoiled global variable could send a sound event to `debug`.

### Copies of a Go worker

A fresh process had to become cheap. Go does not support `fork`, but a worker runs with `GOMAXPROCS=1`, so the one thread of its copy has every goroutine. A copy that needs another thread hangs. So a copy's answer counts, and its death does not: the event then goes to a worker that is really fresh. Three deaths in a row end the copying. A program that has called C code, has a file open or has writable shared memory is never copied, since its copy could fail for that reason. Copies begin only after eight panics, and never judge the beam.

| A trial of one event, with an empty set-up, on a machine with 1,600 processes | Time | Under the race detector |
|---|---|---|
| In a new process | 28 ms | 76 ms |
| In a copy | 7.0 ms | 13.6 ms |
| In a new process, looking for its descendants only among newer processes | 18 ms | 72 ms |
| In a copy, likewise | 1.8 ms | 3.7 ms |

We had guessed that the fork would be the cost of a copy, but three quarters of it was the search of `/proc` at its end. With the second row, the test above passed in 27 s on two cores, but under the race detector it did not drain there. With the last row it passed there too, in 96 s. The cost is one more process that is set up on each node, from a release's first storm on.

A tester then found two faults. A copy has no thread to preempt a goroutine, so code that spun with a timeout for another goroutine panicked only there, and 4 of 4 sound events went to `debug`. A program with a second goroutine is therefore not copied, and a copy that starts one exits with no answer. The node also waited for a copy's hello with no limit, which could have stopped all trials; it now waits 5 s. Giving up copies was tried first, but `TestBrokenLineCostsOnlyItself` then did not drain under the race detector on three cores.

### Why suspects share workers when the buffer is short

This concerns a program that can be neither forked nor copied.

1. A rule that is always right needs a set-up for each failure, as [steps 1 to 3 of the earlier proof](bugs/spent-workers-sent-sound-events-to-debug.md#what-remains-a-storm-of-failures-w5) show.
2. A set-up takes from 18 ms to the release's limit, which is 10 minutes by default. With F failures a second and set-ups of S seconds, exact trials need F·S cores. For 1,000 failures a second and 8 s, that is 8,000. No farm has room for every F and S.
3. Beyond that room the suspects wait longer and longer. A block with a suspect cannot close, so nothing in it is transferred or freed. The buffer then fills, also on a site that could have transferred all its `debug` events, and every stream gets dead time.
4. The only other ways to spend less are to switch the line off, which loses all that a protected line would select, or to decide some failures with no fresh process.

The last loses no event, so it begins when the buffer is half full, just before the dispatcher would shed events. It also needs eight failures that fresh workers have repeated, and none that they have not, and further set-ups must have taken 5 s longer than the trials have stood idle. We had dropped that last condition, but a second reader saw that step 3 does not hold without it: eight rare failures then began the sharing whenever an ordinary backlog filled half of the buffer. It makes trials up to 32 times cheaper, so a worse storm still needs `menu off`. Such a failure used to be recorded as a verdict. It is now marked `not_judged`, as a time limit is, so the record says what is known, and `replay` does not fail on it. `TestSuspectsShareAWorkerOnlyOnceTheBufferIsShortAndTheSetUpsFallBehind` shows each side.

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

Linux unmaps a page before it drops it, so no fault means that no page was read again. One look serves all the batches that wait for it. At first a node watched only 256 MiB and 16,384 files, since a look takes up to 10 ms for each GiB. These changes removed both bounds:

| Change | Gain |
|---|---|
| On a local file system, look only if `pgpgin` in `/proc/vmstat` has moved. Bad bytes can come only by a read. | A look at any size takes 93 µs while no disk is read. |
| After a fault, compare only that 4 MiB with a checksum, and not the whole file | It takes about 0.4 ms of hashing, and not a second or so for each GiB. |
| Give further files to further processes | Each process stays far below Linux's 65,530 mappings. Each costs a round trip after a batch. |
| Map and verify a copy before its first set-up | Locking used to run beside the first batches, and could lock a page that had just come back damaged. It costs one more hashing, at a quarter of a core beyond 256 MiB. |

On a machine whose disks are read all the time, the looks at a large unlocked release can take a core. Lifting `ulimit -l` avoids that for up to an eighth of the memory.

### Files that do not fit

A node holds files up to half of its memory, and leaves the rest to its events and workers. Beyond that, pages must leave memory and return while workers use them. A worker reads such a page through its own mapping, with none of Kestrel's code between. The page can leave again before the batch ends, and a faulty disk need not give the same bytes twice. So no later check sees what the worker saw. Only the kernel sees each read, and a file system with checksums then fails it. The other way is to refuse the release, which would stop a sound site that uses a small part of a large release. Any other share than half only moves that bound.

The same argument leaves a narrow gap for a file that is mapped but not locked. A page must be dropped, read wrongly, dropped again and read rightly, all within one batch and its look. Discarding every batch that saw a fault would close it, but a sound node that is short of memory could then finish none. Locking closes it at no such cost.

## Faulty memory

1. A decision passes through memory that is rightly written: the algorithm's copy of its model, its stack, its table and the node's verdict. A flipped bit there [cannot be told from a sound write](bugs/changed-model-went-on-deciding.md#how-far-the-rest-can-be-cured-w6), except by judging every event twice.
2. A release's mapped files could be checked, but only by reading all of them between each batch and its result. Our fastest hash takes 106 ms for each GiB. That is 8 ms for the smallest Go release, and 50 ms for a model of 500 MB, against a few milliseconds of work in a batch.
3. One pass could serve all the batches of, say, half a second. That would spend half of the second that residence may take, and a tenth of a core on each node for that model. By step 1, the same faulty chip would still decide events unnoticed.

So no check lets a site do without error correction, and with it there is nothing to check. The hashing in the background stays, since it costs only 1% of a core.

## Changed code

A test now hashes the tokens of the built-in algorithms' source, and fails until a list has a line with higher versions, or with a reason why no row can differ. It cannot check that reason, but no change passes unasked. Old menus whose own algorithms are in no release can no longer be the target of a move, and `upgrade finish` waits for their backlog, so a site at version 3 decides nothing under one.

For the backlog that such a menu still has at version 2, no rule can tell changed code from unchanged:

1. `f2fe9f4` stored a hash of its executable, and fingerprints. It stored neither the code nor the model files.
2. That executable cannot join a site that has a version, so the backlog is always decided by another one.
3. Take two sites that now have the same program and model. One had them all along. On the other, stage two once gave different rows on a parked event, and on no event that was sampled or decided. Their stored bytes are equal, apart from a hash that matches neither's program. `TestAFingerprintIsTheSameAfterAChangeOutsideItsSample` builds two such menus.
4. So a rule decides both backlogs, or neither. Neither means that a sound site's parked events are never decided. Asking an operator, or a move to a menu with a release, gives the decisions another name, but shows no change.

A change in stage one is noticed on any parked event that it affects, as a dispute. The manual now advises a drain before leaving `f2fe9f4`.
