# Where the boundary between Kestrel and physics code lies

## The problem

Real triggers are written in C++, and are replaced every week or two. Kestrel runs only Go that is compiled into every node. The plan is to run physics code as a *release*: a sealed folder of programs in any language. Cuts and prescales must keep one implementation, Kestrel's evaluator, or every language would have to reproduce them bit for bit. So something must carry tables from the release's algorithms to that evaluator.

Stage one takes about 10 µs for an event, and the whole job about 180 µs. A release may add 3% to the whole job, which is about 5 µs.

## The two designs

Both prototypes are in commit `d0deccc`, in `bench/boundary`. Both use the real evaluator and the reference algorithms, and each pass is checked to give the same outcomes as the built-in code.

**Beside.** The evaluator runs in the algorithms' process, and calls an algorithm when a line first needs it. Kestrel builds without cgo, so the call goes through `purego`. The prototype makes one real call of an empty C function for each run of an algorithm, and then runs the Go algorithm.

**Rounds.** The release is a process of its own, which shares memory with Kestrel. The evaluator judges each event of a batch with the tables that it has. A line that needs a missing table asks for it and stops. The release then computes everything that was asked for, and the events that asked are judged again. A round costs one byte through a pipe in each direction.

## Measurements

The figures are microseconds of processor time for one event, in both processes together. Each is the median of seven passes, with the designs taken in turn, on events that were not in the caches. The machine was a busy 32-core AMD EPYC, and the passes of one design ranged over about a fifth on either side of the median. So differences of under 2 µs in stage one mean nothing. "Both stages" is for the 1 event in 30 that passes stage one.

With both processes on one core:

| Design | Stage one, reference menu | Stage one, 1,000 lines | Both stages, reference menu | Both stages, 1,000 lines |
|---|---|---|---|---|
| Built in, as today | 9.5 | 11.6 | 106 | 164 |
| Beside | 11.5 | 13.4 | 111 | 162 |
| Rounds, 1 event in a batch | 16.1 | 21.1 | 132 | 215 |
| Rounds, 16 events | 10.1 | 12.0 | 112 | 200 |
| Rounds, 128 events | 8.6 | 11.3 | 108 | 200 |
| The same, one algorithm after another | 9.2 | 13.6 | 120 | 202 |

With two cores, so that a round usually wakes the other core:

| Design | Stage one, reference menu | Stage one, 1,000 lines | Both stages, reference menu | Both stages, 1,000 lines |
|---|---|---|---|---|
| Built in, as today | 11.9 | 12.7 | 125 | 147 |
| Beside | 12.2 | 13.9 | 125 | 151 |
| Rounds, 1 event in a batch | 60.0 | 62.0 | 302 | 296 |
| Rounds, 16 events | 15.1 | 15.8 | 159 | 182 |
| Rounds, 128 events | 11.6 | 12.7 | 142 | 176 |
| The same, one algorithm after another | 12.9 | 14.7 | 132 | 193 |

A batch of 128 took 1.7 or 1.8 rounds in stage one, and 4 for both stages.

**A wrong first version.** The first prototype judged every event once with no tables, only to learn what it needed. With the reference menu that cost nothing that could be seen. With 1,000 lines, stage one took 23.7 µs against 11.0 for the built-in code, because every line stopped and was recorded. Asking at once for the tables with which the lines begin brought that down to 11.3 µs.

## The choice

Rounds. With batches of 128, both designs fit the budget: rounds add nothing measurable to stage one, and up to 36 µs to one event in 30, which is 1.2 µs an event. So other things decide:

- `purego` makes the program dynamically linked, even with cgo off. The prototype needed the machine's `libc.so.6`. Kestrel would stop being one static file, and a release would run with the machine's C library and not its own.
- A Go release cannot be loaded into a Go process. It would have to bring its own evaluator, frozen at the version of Kestrel that it was built with.
- A model is many times faster on a batch of events. "Beside" would need rounds too, to collect that batch.
- Code that overwrites memory cannot reach the evaluator in another process.

The prototypes also set three requirements for the real implementation:

1. **Batches must be large.** A round between two cores costs about 50 µs on this virtual machine. Today each worker claims one event at a time, and replay hands over eight.
2. **Go event by event within a round**, except for an algorithm that asks for batches. Running one algorithm over the whole batch and then the next was slower in seven of the eight columns, presumably because each event is fetched into the cache again.
3. **Do not judge lines again that have finished.** The prototype repeats the whole menu in each round, which is the likely cause of the 30 to 36 µs that it adds with 1,000 lines.

Not measured: a C++ algorithm, the cost of watching for crashes and hangs, and a whole fill.
