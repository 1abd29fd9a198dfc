# Returning feeders and steep shortages, checked on real processes

A tester who wrote none of it used two changes as a crew would: the readouts' [giving up together](../giving-up-together.md), and the planner's longer wait before it sheds. The program was `0e753960`, and for the last few cases `a3131479`. Changes to the planner and the dispatcher that came after those were not tried. The machine was heavily loaded, so the rates were low.

## What was found

**The status split a fill in two, and called both halves exact.** If a fill's tail opened after the next fill had started, it got a row of its own, at the top, as if it were the newest fill. A fill of 1,200 events was shown once with 640 and once with 560. The rows were made from neighbouring runs, and a tail's number can be above that of a later fill. `a3131479` sorts the runs by fill. Its test, `TestATailThatOpensAfterTheNextFillIsInItsOwnFillsRow`, failed before the fix, and the real case now gives one row of 1,200.

**While control still has `e605018`, a forced stop does not end the wait that `run start` names.** With no spill, one feeder returned after a power cut and a stop. The new readout held up the start, and asked for a mask or a forced stop. The old control answered the latter with "Nothing to do", and the start was still refused 45 s later. A mask ended the wait at once. With a new control on site version 2, the forced stop worked. This is in the [known issues](../../README.md#known-issues).

**`auto_mask` does not mask a feeder that dies just before a stop**, so the stop waits for a person. We first took that for a new wait, but `52283076` waited too, and made 201 events incomplete meanwhile. The new program lost none. [The manual](../../docs/automatic-masks.md#what-still-needs-a-person) now says so. During such a wait, `run start` says only that the run is stopping, while `run stop` and the alarms say more.

**With no spill, `run stop --force` takes about 30 s if a feeder has stalled.** It took 29 s, and 32 s with `52283076`.

## Feeders

The site had three readouts, three farm nodes, three stores and one control node, at 200 events a second. Its feeders used TCP and it had no spill, unless a row says otherwise. In a *power cut*, the feeders were paused, and the readouts restarted with about 140 unbuilt events. Each case ran once, and the decisions and saved bytes were compared with what had been sent.

| Case | Outcome |
|---|---|
| A feeder stalls, and `run next` and `run stop --drain` follow. A farm node, control and the feeder's readout restart. The feeder returns after a minute | All whole |
| Two of three readouts restart, and all feeders return 40 s after the stop | All whole |
| Power cut and stop. Two farm nodes and control die as the readouts are about to give up, and the feeders return 16 s apart | All whole |
| Power cut and stop, with rings and a spill. The feeders return a second before `run start` | All whole |
| Power cut and stop, with one readout dead. It is masked and returns, and so do all feeders | The stop ends 2 s after the mask. Nothing is dead or incomplete |
| One readout is masked and fed, and the other two restart without feeders | The stop ends after 31 s, and the next fill starts |
| Power cut and stop, and one feeder returns, with and without `auto_mask` | The start is refused and says what to do. It succeeds 21 s after the mask, and the events are incomplete |
| The same with a spill | The start succeeds at once. The script ended before the tail had opened, so the tail was not checked |
| Forced stops with a stalled feeder, with a paused farm, and on a sound site, each followed by a start | Every start takes a second. The stop waits while the farm is paused. Only the stalled feeder's events are incomplete |
| Power cut and stop with `e605018` on one readout, on the farm, or on the farm and control | The stop ends after 32 s, and the next fill starts, after a mask if only one feeder has returned. The 141 unbuilt events stay dead time, since site version 2 does not ask for them again |
| The readouts and the farm go back to `e605018` just after the readouts have given up, and the feeders return 4 s before the next start | The fill ends and the next starts, but there is no tail. A site that has only `e605018` does the same |

The run-control API, rings that a readout's own `board_program` writes, and three control nodes were not tried.

## Shortages

The old program was `52283076`, and the two were run alternately with no spill. Each of the four farm nodes was slowed to a fifth of a core, so that killing one took its time away. A readout was slowed by cutting its port, for the rest of the fill, and the dispatcher was killed during that. The table has every run, in order.

| Case | Program | Dead time | Unexamined | Worst residence in s |
|---|---|---|---|---|
| Half of the farm is killed for 10 s; 19,650 events | Old | 0, 0, 0 | 5,391, 5,658, 4,715 | 1.2, 1.3, 1.3 |
| | New | 0, 0, 0 | 7,213, 6,081, 2,097 | 1.5, 1.0, 1.1 |
| Three quarters are killed for 10 s; 15,720 events | Old | 0 | 3,000 | 1.2 |
| | New | 0 | 2,870 | 1.2 |
| Half are killed, and then the dispatcher; 17,030 events | Old | 0, 0 | 2,971, 6,253 | 1.1, 2.8 |
| | New | 0, 0 | 6,681, 4,589 | 2.2, 1.2 |
| A readout has 60% of the port that it needs; 20,000 events | Old | 0 | 0 | 0.6 |
| | New | 0 | 0 | 0.6 |
| It has 20% | Old | 0 | 2,118 | 1.6 |
| | New | 0 | 1,286 | 1.3 |
| It has 10% | Old | 2,742, 1,776, 0 | 2,441, 8,575, 13,196 | 8.6, 5.6, 4.4 |
| | New | 0, 0, 0 | 7,684, 8,245, 7,208 | 6.3, 4.3, 6.5 |

The old program's first run in the third case is not comparable, since its second kill hit a node that was already dead. At 10%, every run of both programs broke the scenario's limit of 1.8 s on residence. One more fill of the new program lost half of the farm with room to park, and shed nothing.

The new program had no dead time in any run. In the first runs of the second and third cases, the prescale level of both programs was back at 0 in the first line of progress after the nodes' return, which came within 5 s. The end of shedding was not measured more finely, nor after a slow readout.
