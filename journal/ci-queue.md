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

| Step | Cores tried | Outcome | Cores now |
|---|---|---|---|
| `checker`, `same-bits` | 4 | All 16 passed. | 6, and 8 for the overload drills |
| `system`, `disk` | 2 | 66 of 67 passed. The failure was the queue's own, and is described below. | 3, and 4 under the race detector |
| `crew` | 2 | 49 of 51 passed. `hanging_line` raised `headroom_low` for a farm that really was short. In `slow_readout`, the readout got so little done in its turns of 1 ms that it counted as absent. On four cores, each passed six times of six. | 4, and 8 for `hanging_line` |

The packages' tests get two cores, as they have for a user on the smallest machine. More gains little: under the race detector, `dispatch/host` took 158 s on two cores and 152 s on four, and `cli` took 31 s and 29 s.

## What each change gained

The first full run took **20 minutes** on an idle machine of 32 cores, with a warm build cache. It gave the checker's sites 8 cores, the system tests 4 and the crew's cases 5, and it ran the packages as one block.
We have no log of the old steps' times, so the gain from 36 minutes cannot be divided among the changes. The sum of a step's jobs is what that step would take with one job at a time.

| Part | Time | Sum of its jobs | How busy a typical job's cores were |
|---|---|---|---|
| All builds, with the linters beside them | 81 s | | |
| Planted bugs, now in one binary | 27 s | | |
| The simulation, with and without the race detector | 258 s | | |
| `checker` | 143 s | 493 s | 22% |
| `race-packages` and `packages` | 400 s, mostly beside the next row | 2,770 s | |
| `race-system` | 285 s | 1,690 s | 55% |
| `system` and `disk` | 212 s | 1,400 s | 30% |
| `crew` | 214 s | 1,190 s | 27% |

Two changes followed. Their gains are computed from that run, and were not measured apart.

- **The simulation's jobs run side by side: about 2 minutes.** They had been split, but a loop still ran them in turn.
- **Sites get fewer cores, and packages run beside them: about 1.7 minutes.** Fewer cores alone would have put ten sites on the machine at once. The host already took 5–6% of the time during some of the crew's cases, and many sites at once had stalled it before.
  So packages use a quarter of the cores while they last. The rest hold four of the checker's sites, eight system tests or six of the crew's cases, as many as before.

We aimed for 12 minutes and stopped at about 16. The rest would have to come from smaller sites, from less slack, or from running the simulation on the sites' idle cycles.

## What went wrong on the way

- We first kept the test binaries in `/dev/shm`. `TestTheMemoryCheckCountsWhatAFarmNodeTakes` then found 208 MiB where it expected 176, because the pages of a program in tmpfs count as its process's shared memory. The binaries are now on the disk.
- The simulation was first one job. Two of its tests take over a minute each on one goroutine, so each test is now a job.
- The first run of every benchmark, in `.ci/long`, showed that the ledger's `BenchmarkSegment` had stopped working without anyone noticing.
