# A floor under the ladder

## The problem

The planner chose every step by estimates, and so did its emergency branches. Each wrong estimate therefore became dead time. On real processes, [a noisy board](bugs/a-noisy-board-kept-the-ladder-down.md) kept level 0 while 95% of the beam died, [a narrow port](bugs/a-narrow-port-had-dead-time-again-and-again.md) lost a tenth, and [a spill that filled](bugs/a-small-spill-overflowed.md) lost over a second. A ladder by age alone [had failed before](the-control-of-load.md), so the estimates stay, and choose only above a floor.

## The design

`floor.go` reads the fullest memory, whether a spill is nearly full, the count of unfinished events, when work last moved, and when dead time was last named. It reads nothing of `capacity`. [The manual](../docs/overload.md#the-floor) has its rules. It replaces the branches of `climb` for dead time and for a cornered site, and the successor's special step. [Taking grants back](taking-grants-back.md) completes it.

Each rule answers a trial that failed.

| Tried | What happened | Now |
|---|---|---|
| Reading a spilling readout's last report as if its memory had filled since | A report is up to 0.5 s old on a large site, so a feeder's backlog shed 1.7 s | Such a readout is as full as it said |
| One mark of 65% for every ring | Each descent on a ring of 0.56 s overshot to 90%, and the noisy board lost 240 events in five spells | After a first rise, the mark leaves 0.5 s of room, down to 30% |
| Reading only the memory | When a spill filled, the memory was half full already and the slices took 0.85 s, so 127 events were lost | With a spill nearly full, the next second's growth counts too |
| Coming down level by level, and only below half full, after the first rise too | A machine that was starved for 1.5 s left 18 to 25% of the fill unexamined in 9 seeds of 16, against 6 to 12% | The first rise ends as soon as the memory is back under 61% |
| Ending that rise by the count of unfinished events | It ended while the oldest event was at 88% of the memory | The oldest event decides |
| A descent of up to 4 s | Shedding outlasted the noise by up to 4.5 s | At most 2 s |
| Holding the floor at the plain top level | A farm that only parking could carry lost 20 s of beam | The estimates may park above the floor |
| Counting the oldest event's age in the rise | It saved no beam, and shed more beside a readout that stalls | Only `needed` looks at it |
| Deleting that branch of `needed` too | One of the 120 cases below lost a slice, whose hedge was given out at a low level | The branch stays |
| Keeping the floor in force with no beam | Spilled events are built only at the lowest step, so a fill never ended. The simulation found it within minutes of its landing | The floor keeps its height, and acts only under beam |

The rule for outages was there from the start: while nothing moves, the mark follows the fill, and the floor rises only if the backlog grows by 8% of the memory afterwards.

## Estimates that are ten times wrong

`TestAnEstimateThatIsTenTimesWrongCostsNoBeam` multiplies or divides one of six estimates by ten: the speeds of the farm, the readouts and the stores, the sizes of events and of the spill, and the costs that a menu declares. It meets five shortages, with and without a spill, on 16 readouts.

| Planner | Cases with dead time, of 120 | Most beam lost in 20 s |
|---|---|---|
| `97425caf` | 15 | 11.4 s |
| With the floor | 10 | 2.2 s |
| With slices taken back too, and a spill held once the backlog is seen to grow | 0 | |
| The same, on 480 readouts and for 12 s | 8 | 2.1 s |

**The last row misses the target.** Six of its eight cases have a short readout, whose slices are [not taken back on so large a site](taking-grants-back.md). The other two lose 0.03 s or less.

## On real processes

| Case | Before | Runs that held |
|---|---|---|
| A noisy board | 95% dead time in 2 runs of 3 | 10 of 10 |
| Milder noise | 592 to 742 events lost | 8 of 8 |
| A spill that fills | 694 to 1,826 lost | 6 of 6 |
| A narrow readout port | 4,912 to 7,984 lost | 5 of 6, and 2 of 2 after [one more change](taking-grants-back.md#what-is-left-on-a-small-site) |

The fills of `bench/overload` were not compared.

## What it costs

| Case | `97425caf` | With the floor |
|---|---|---|
| A lasting shortage of 5% with a spill, at the farm and at a port: seconds of the low-priority stream that are dropped in 60 | 3.9 and 4.8 | 3.9 and 4.7 |
| A TCP feeder's backlog, and outages that the spill covers | Nothing is shed | The same |
| A machine of 480 is starved for 1.5 s: the unexamined share, over 12 seeds | 5.7 to 12.3% | 7.6 to 13.6% |

- **Dead time now always means the top level.** Where only larger slices relieve a readout, the estimates stopped at level 7, which drops 94% of the stream where the top drops nearly all. `TestRule4TheLevelIsComputed` demanded that, and now demands the top level, with the same throughput.
- **Two steps can cost more than one.** If the starved machine has boards that every event needs, the top level saves it little. One replay of measured stalls in the site's model had 12% dead time with the floor, and 1.8% with no ladder at all.
- On one machine near its limit, the top level carries about as much as whole events do. In the site's model, the loss of one core of six then costs 1.2 and 5.9% of the fill in two seeds of 12, where `97425caf` lost 0.3 and 0.5%. That is with the levels skipped that fetch over 40% of the bytes, which cost more there than whole events. Without that, three seeds of six lost up to 8%. Whole events are now also retried there while cores are idle, which the model does not exercise.
- While every event is parked, the floor sets no level. With one, a farm that only parking could carry dropped 24 s of the stream in place of 0.4.
- Under an estimate that stays wrong, the level swings between the top and the lowest that carries the beam.
