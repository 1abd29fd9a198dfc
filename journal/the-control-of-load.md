# The control of load

## The problem

At `e605018`, Kestrel's own reaction to trouble threw beam away in three ways:

- A readout that paused for 300 ms now and then left 37 to 50% of the events partly built.
- Losing half of the cores for a second shed events for up to nine more.
- A site whose readouts' ports were all halved lost 42 to 52% of the beam, although it lacked only 18%.

The code that chose the step was also mixed with the queues and releases, so a reader could not tell which lines safety rests on.

We had three judges. The *model* is [`internal/harness/sitemodel`](a-model-of-the-site.md). The *rig* is the dispatcher's own closed-loop tests, which also have spills and a buffer. The third is real processes.

## The split

`internal/dispatch` keeps the queues, attempts, builders and releases, in about 1,400 lines. `internal/dispatch/planner` has the rest, in about 3,100. The planner sees the run through an interface of seven questions, and returns a step, a slice's size and limits. Its package comment gives its five rules. The move changed no behaviour (`f1cf340e`).

## What each change gains

The figures are from the model, unless they say otherwise. *Cores* is its case in which half of the cores are away for a second, over 30 seeds. Each change was measured with those above it in place.

| Change | Without | With |
|---|---|---|
| A readout on a shared machine counts as unrelieved by prescales if its boards are start boards, unless the processors are crowded | Halved ports: 40.7% dead | 12.3% on the same two seeds, but 19.4% over 16, and 45% at worst |
| Under overload, the wait for such a readout is not taken for a delay | 19.4%, and 45% at worst | 13.4%, and 14.8% at worst |
| A readout that sends nothing for 0.17 s has paused, where it took 0.25 s | Pauses: 6 seeds of 8 shed | None. **Real fills still failed, nine of nine** |
| After a pause in the results, fetching last waits for a backlog of 0.75 s, and not 0.4 s | Real fills: 15 to 51% partly built | See [below](#on-real-processes) |
| A shortage with no known cause is left to the memory for 1.25 s | The rig's shortage of a second sheds 0.6 s of beam. Cores: 11.6% shed | Nothing. Cores: 10.7% |
| On a crowded machine, no readout is blamed for a wait that may be chance | Cores: shedding until 11.0 s, after a fault that ends at 6.1 s | Until 8.4 s |
| On such a machine, whole events are tried every half second | Cores, with the window: until 10.4 s | Until 8.1 s |
| On such a machine, the work in flight is bounded by twice a calm slice's time | Cores: mean worst residence of 1,288 ms | 1,103 ms |
| The same, with even pacing and [slices that keep their size](tipping-over.md) | 130% of the top rate: 36% dead with the sizes alone, and 7.9% with the window as well | No dead time, in three seeds |
| A recovered readout's probe ends a round earlier, and its first round is half as long | The rig: whole events after 2.7 s | After 2.0 s |

The halved ports had one cause. The planner took every machine of a local site to be relieved by prescales. So at the top level it let five times as much work queue at the calorimeter's ports as they could send in time, and those slices were given up before they ended.

## What it costs

We swept 600 random sites on the rig. Each loses part of its farm, a readout or its stores for good, and a quarter also get a new dispatcher.

| | Before | Waiting for every step | Waiting, unless the step is to park |
|---|---|---|---|
| Dead time, in seconds of beam | 148.9 | 150.6 | 150.0 |
| Sites that gained; lost | | 3; 8 | 4; 5 |
| Sites whose residence passed 1 s | 305 | 336 | 334 |

So a lasting shortage with no known cause more often takes residence past 1 s before the first step. One site that had no dead time now has 0.13 s. Its farm slows to 43% and parks slowly, which is [an open bug](../internal/dispatch/openbugs_test.go) already.

## What failed

| We tried | Result |
|---|---|
| A ladder that goes by age alone, with a fixed window | An earlier prototype failed 59 of the rig's 139 tests. It always takes the top level, so it drops far more than the shortfall. Not built again |
| One window of a calm slice's time plus 0.25 s for every site | Cores shed 26% where it had shed 18%, and a farm that has really slowed would be starved of work. It is used only on shared processors |
| Waiting for a backlog of 1.15 s however long the shortage has lasted | A farm that was a little short had dead time in three seeds of three |
| Trying whole events whenever the estimate has risen (`4c500e5e`, removed in `d489dde9`) | The estimate swings by a quarter under a steady shortage, so a try came every 2 s. With a late readout as well, 1.2 s of beam was lost |
| Trying whole events on a timer, with no doubt needed | Cores did not gain, and a short farm dropped 6.1 s of its stream where 4.0 s had to go |
| Learning no delay at all under overload (`4c500e5e`, narrowed in `ca0dfbf2`) | A readout that stalls for 450 ms of every 500 starved the site, which lost 1.2 s |
| No hedge while any readout lags (`4c500e5e`, removed in `7d90ee32`) | A pause wasted 46 ms of beam, and not 106. But seed 344 of the simulation failed, as described below |
| Scaling the real case of pauses down to a third of its rate | It passed with a program that failed at the full rate, so it proves nothing |

## The estimates that stayed

We meant to delete most of the planner's estimates, and switched them off in groups. Every group turned out to guard something that users would notice.

| Without | The rig shows |
|---|---|
| A successor's caution: its small first window, its window after an outage, and its wait before parking | It floods slow stores, and a site that comes back slower |
| The window that follows late results, and the quick following of a drifting limit | Dead time in five tests of a port or stores that slow |
| The longer wait after a pause, and the stricter test of a delay while a queue is suspected | A late or pausing readout causes prescales |
| The remembered length of a readout's pauses | Shedding outlasts a shortage |

So the planner is separate, and its rules fit on a page, but it is no smaller than before.

## On real processes

The sites are those of [the handover](the-handover.md): *Ports* has 60 readouts behind limited ports, and *Cores* has 120 readouts on six cores. The machines were shared, and their speed drifted by tens of percent.

The first comparison ran five sites side by side on 32 cores, with `0b033dfe`. That was before the longer wait after a pause, and before the window began at 60% busy. Only one round of `e605018` ended in time.

| Case | `e605018` | `0b033dfe` |
|---|---|---|
| Ports at 30,000 events/s, with pauses of 300 ms | 3 of 3 fills shed | 9 of 9 shed |
| Cores at 40,000, with three cores taken for a second: over 3 s of beam shed | 3 of 4 | 8 of 12 |
| `bench/overload`, half of the farm killed or hung: worst residence, with no dead time | 825 to 1,017 ms, in 3 fills | 895 to 1,113 ms, in 9 |
| `slow-ports`: dead events; worst residence | 8,774; 2,905 ms | None in 3 fills; 1,949 to 2,432 ms |
| `slow-readout`: worst residence, with nothing dropped | 718 ms | 706 to 745 ms |
| Cores on four cores at 52,000, far past its limit: dead time | 62 and 68% | 54 to 74%, in 6 fills |

The final program ran on another machine, one site at a time. `e605018` did not run the first two cases there that day, so part of the gain on Cores may be the machine's.

| Case | Result |
|---|---|
| Ports, with pauses | Nothing shed in three fills of three, and a worst residence of 502 to 523 ms |
| Cores, with three cores taken | In ten fills of ten, under 3 s of beam was shed, and none was dead. Five shed nothing, and the worst shed 2.6 s. In one of the five, residence stayed at 210 ms, so its fault may have missed |
| The same a little earlier, while other work held three of the six cores | Two fills of seven shed throughout, and had dead time |
| Cores at 85,000 and 95,000, about its top rate | It shed in one fill of three, and so did `e605018` |
| Cores at 125,000 | Every event was decided, with no dead time, in two fills of two. The same holds for `e605018` |

## Still open

This was the state at the time. [A later entry](a-site-with-slow-slices.md) has the present one.

- The rules for shared processors depend on the readouts' reading of the machine's load. In the fills at 125,000 that stayed near 55%, so none of them acted, and up to ten readouts were chosen to be fetched last. We do not know why the reading was so low.
- At 130% of its top rate, the model's site of 480 readouts decides far more than that top rate, but has up to 7.8% dead time over seven seeds. It had 13 to 18% before, and none in the one seed that we ran at `7d90ee32`.
- With a retransmission timeout of 200 ms, losing 1% of the packets still sheds in two seeds of six.
- The five open bugs in `internal/dispatch/openbugs_test.go` are as they were.

## Tests that were changed

Someone who did not write these changes must check them.

| Test | Change |
|---|---|
| `TestAStallNearTheLimitLeavesNoTraceThoughTwoStepsSaveNothing` and `TestASuccessorThatHasInheritedPrescalesTriesWholeEvents` | They began with a stall of 1.1 s, which had to start the ladder. The memory now absorbs that. The stall now lasts until 0.1 s after the climb, and 1.7 s at most. What they demand afterwards is unchanged |
| `TestOpenBugAShortageOfASecondShedsEvents` | It is now `TestAShortageOfASecondShedsNothing`, with three seeds |
| The model's cases of pauses, of cores that are away, and of halved ports | Their targets are now limits. Halved ports has eight seeds, and had two |
| The model's case of a readout that nearly pauses, and `TestADelayThatBeginsUnderOverloadDoesNotKeepTheLadderUp` | They are new. The first fails without the longer wait after a pause, and the second fails at `82cfcf6f` |
| `TestARetryLeavesNoSliver` | It raised the planner's estimate of an event's size by 2%. It now gives the second builder 2% less memory |
| `TestAStallShedsNothingWhileASpillStandsBehindTheMemory` | It marked a machine as shared inside the planner. The rig now puts a farm node on that machine |
| `TestAReadoutsLastWordBeforeItFellSilentCausesNoDeadTime` | It moved to the planner, and collects what `Overflow` returns instead of what the dispatcher gave up |
| Other tests of the planner's insides | They moved to its package with the same figures. The rig's tests have their own copies of the planner's constants |

**A weak spot in the simulation's check of commands.** In seed 344 a readout loses power, and an operator masks its board five seconds later. The mask saves the events that are still waiting. With a stop, the backlog is built sooner, so fewer are still waiting, and the check blames the stop. We left the check alone, and took back the change that exposed it. Another seed may show it again.
