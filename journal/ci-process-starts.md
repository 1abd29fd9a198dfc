# What CI's sites spent on starting processes

## The problem

At `52283076`, `.ci/run` took 17.6 to 18.4 minutes of 32 cores, against an aim of 15. [The last change](ci-on-idle-time.md) had already made the sites as small as seemed safe, so we looked only for waste whose removal crowds nobody.

The system tests under the race detector reserve the most, 180 of about 500 core-minutes. We profiled two of them with `perf record -g`, on four cores.

| Share of the processor time | A test with many commands | A test with many starts of the detector |
|---|---|---|
| Initialising packages | 35% | 19% |
| Of that, the schemas of the OpenAPI validator | 11% | 6% |
| Hashing the executable for `program.ID` | 9% | 3% |
| Simulating the library of collisions | 13% | 26% |

The earlier entry had dismissed initialisation because it takes only 80 ms. That was a wrong guess. A site starts some 70 judging processes, and a test polls it with commands, so the 80 ms are paid hundreds of times.

## What we changed

1. **The validator is a program of its own** (`dd7ba9fc`). One test used it, but the test binary stands in for Kestrel, so every process compiled its schemas. That was 26 of the 86 ms of initialisation, and 8 of 25 ms without the race detector.
2. **The executable is hashed in chunks** (`acc520fd`). The streaming hasher copies every byte into a small buffer, and the race detector checked each copy. In a profile of three other tests, the hash now takes 2%.
3. **A site's job ends without the race detector's second of sleep** (`bc4799ba`). By count, that saves about 6 core-minutes. The packages' tests keep the sleep, since their goroutines may outlive them.

The first two were measured together, old and new in turn, on three cores of a busy machine. The profiles above divide the gain between them.

| Test under the race detector | Old, seconds | New, seconds | Old, processor seconds | New, processor seconds |
|---|---|---|---|---|
| `TestOneUserIsRevokedWhileTheSiteRuns` | 43.7, 41.5, 42.8 | 37.3, 31.0, 33.8 | 93, 94, 97 | 76, 64, 67 |
| `TestFillDeletesNoFolderOfTheUsers` | 18.5, 17.5, 18.5 | 15.7, 15.8, 16.1 | 38, 36, 38 | 30, 30, 31 |

Both tests are bound by the processor, and those that wait on timers gain less. We expect the whole run to gain about a minute, so **the aim of 15 minutes is still missed**.

## What we did not do

None of these was built. A minute is 32 core-minutes.

| Idea | What it would gain | Why not |
|---|---|---|
| Let a smaller job pass one that waits for cores, or give the packages a smaller share | 1 to 16 s of 943, in a model of the queue with the recorded costs | It is little, and the best variant puts more sites on the machine at once |
| Sync the builds' files while they are written | The disk took 1.4 GB/s, so a few seconds | It is little |
| Shorten a new site's start, which takes 2.7 to 3.1 s and mostly waits: 1.4 s for the election, and then for heartbeats | Up to 35 core-minutes, for about 300 starts | Those timers also govern recovery, so every fault test would run differently |
| Two cores for the crew's cases, which keep 0.8 busy | 20 core-minutes | Two cases [have failed on two cores](ci-queue.md#how-many-cores-a-job-needs) |
| No race detector in the library of collisions | 11 to 26% of the processor time of the tests that we profiled | It is a weaker test |
| `-trimpath` for all builds, so that a clone in a new folder finds them in the cache | The compiling in the first phase, but only where that commit has been built before | CI would test other binaries than `go test` does |

The jobs use less than half of the cores that they reserve. So 15 minutes need either sites that share cores, or a second machine.
