# One queue for CI

## The problem

At `f2fe9f4`, `.ci/run` took 36 minutes on 32 cores. Its ten steps ran one after another, and most of them wait on the real clock.
A system test's site uses a little over one core on average, and the tests that did not call `t.Parallel` ran alone, as did the checker's two overload drills.
Packages ran four at a time, although their slowest tests use one goroutine. The first failure ended the run and hid the others.

Simply running more at once had been tried, and had failed ([sites-at-once.md](sites-at-once.md)). Sites need several cores whenever their nodes start, and a starved site has faults that no test planned.

## What we chose

`test/queue` builds everything first, beside the checks that never read the clock. It then runs each package and each site as a job with cores and a network namespace of its own.

| Question | Choice | What else we considered |
|---|---|---|
| Which packages run by the real clock? | We do not decide. Every package but the simulation gets its own cores. | A search of the tests for `time.Sleep`, `net.Listen` and the like matched 43 of 98 packages, and many of those mix both kinds of test. A list would go stale. |
| How does the queue find subtests, which `go test -list` does not show? | It runs the tests once with `KESTREL_TEST_LIST` set, and each stops where it would start a site. | One job for each top-level test leaves the crew's 51 cases in one job. If the rig claimed cores itself, the feeders and the browser inside the test's process would be neither pinned nor in the namespace. |
| How large is a site on four cores? | As large as before. A local site has as many workers as `GOMAXPROCS`, so the queue sets that to the machine's cores. | See the measurement below. |
| One package of system tests, or one for each subject? | One, with each file named for its subject. | `go test ./...` runs packages side by side, so on two cores several packages would start two sites at once. |
| Retries? | None. | A retry after a measured stall would also hide the product's own stalls. The log says how busy each job's cores were, and how much time the host took. |

Only the choice on a site's size was measured both ways. The other alternatives were rejected by argument and never built.

### A site's size

These are single runs on four pinned cores, while other work used the machine's idle cycles.

| Jobs | `GOMAXPROCS=32` | `GOMAXPROCS=4` |
|---|---|---|
| Five system tests under the race detector | 114 s | 80 s |
| The same five without it | 54 s | 43 s |
| Two of the crew's cases | 51 s | 49 s |

Smaller sites would save 20–30% of the system tests' time. But each of two farm nodes would have 3 workers in place of 17, which changes the workload of every fault test and gives the race detector fewer goroutines to compare. We kept the size.

### How many cores a job needs

We ran the steps on about half the cores that we meant to give them, to learn how much slack is left. These too are single runs beside other work.

| Step | Cores tried | Outcome | Cores chosen |
|---|---|---|---|
| `checker`, `same-bits` | 4 | All 16 passed. | 8 |
| `system`, `disk` | 2 | 66 of 67 passed. The failure was the queue's own, and is described below. | 4 |
| `crew` | 2 | 49 of 51 passed. `hanging_line` raised `headroom_low` for a farm that really was short. In `slow_readout`, the readout got so little done in its turns of 1 ms that it counted as absent. On four cores, each passed six times of six. | 5 |

The packages' tests get two cores, as they have for a user on the smallest machine. More gains little: under the race detector, `dispatch/host` took 158 s on two cores and 152 s on four, and `cli` took 31 s and 29 s.

The chosen numbers allow at most four of the checker's sites, eight system tests or six of the crew's cases on 32 cores. Those are the limits that the earlier experiments arrived at.

## What went wrong on the way

- We first kept the test binaries in `/dev/shm`. `TestTheMemoryCheckCountsWhatAFarmNodeTakes` then found 208 MiB where it expected 176, because the pages of a program in tmpfs count as its process's shared memory. The binaries are now on the disk.
- The simulation was first one job. Two of its tests take over a minute each on one goroutine, so each test is now a job.
- The first run of every benchmark, in `.ci/long`, showed that the ledger's `BenchmarkSegment` had stopped working without anyone noticing.
