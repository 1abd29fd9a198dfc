# A site with slow slices

## The problem

[The brief's test](the-briefs-test.md) on 250 machines shed although the site could carry one and a half times its beam. The planner's trace showed why. Its times had been chosen on sites whose slices take under 0.15 s, and these took 0.25 to 0.45 s.

[The model](a-model-of-the-site.md) got such a site: 120 machines of readouts, 105 builders of unequal speed, and a network that holds up one message in a hundred. It showed every symptom of the trace at once. One fill in eight shed with no fault. When one machine ran at 35% for 0.7 s in every two, 75% of the beam was shed.

## Causes and cures

| Cause | Cure |
|---|---|
| Every slice waits for some late packet. That counted as a queue at whichever readout was last, and the window for its supposed limit was shorter than a slice | A wait of up to 150 ms is chance if the slices blame different machines. It counts as a delay, and so widens the window |
| At a fill's start, the usual backlog counted as a growing one | The backlog is compared with what a calm slice takes |
| A step could be taken at a backlog of 0.4 s, which is this site's healthy one | The backlog must also be 2.5 times the calm one, and 1.5 times any delay, or else 0.9 s |
| A builder receives while it waits for a slow readout, so it seemed quicker, and slices grew from 700 to 1,200 events just when the site was behind | A quicker pace is believed within a second at ease, and within ten otherwise |
| As a readout's queue drained, fewer links lagged, so its measured speed fell to a quarter of the beam | The links are not believed once the results show no queue |
| A probe for a readout's recovery tolerated 31 ms, where healthy waits are 100 to 200 ms. Readouts stayed fetched last for 30 s | It tolerates more on a site whose calm slices are slow |
| A successor began to measure at its first result, which was a cancelled copy. It saw a quarter of the beam delivered, and took the top level | It measures only once its own slices have had time to end |

The first four went in together. The modelled cases are means over 8 to 12 seeds.

| | No fault | A machine slows for 0.7 s | A machine stalls for 0.3 s |
|---|---|---|---|
| Before | 9% shed; 682 ms | 75%; 1,456 ms | 76%; 1,258 ms |
| The first four | None; 615 ms | None; 992 ms | None; 878 ms |
| The fifth, switched off and on | | 2.7%; 1,001 ms, and none; 980 ms | |

The first cure alone, on an earlier form of the model, cut shedding with no fault from 11% to 1.3%, but 10 fills of 24 still shed a little. The last two were found on 333 real machines with the first five in place. The model reproduces neither, so only tests of the planner's parts show their cures.

## Other faults near a limit

| Change | Without | With |
|---|---|---|
| A successor starts with 0.25 s of beam in flight, or twice its predecessor's, and adds half of what it finishes | It flooded a readout or stores that had just slowed. A sweep of 300 random sites had 56.4 s of dead time | Both tests pass, and the sweep has 51.1 s |
| Cancelled attempts do not count towards a readout's delay | A delay that began under overload kept the ladder up in 10 seeds of 16, though not in the test's three | None of 16 |
| A proven delay is left out when the bottleneck is named | A short farm with a readout 0.5 s late had dead time | None |
| On a full machine, whole events are tried only under a backlog of 0.75 s, and not 1 s | At 118% of the top rate, the worst residence was 1,663 ms. At 130%, 9.5% of 16 s was dead | 1,517 ms, and 7.4% |

**130% of the top rate** does not fit the model's site. Its top level carries about 90% of that beam, so some dead time must come. At 118% there is none, in eight seeds of eight.

## On real processes

These fills had no spill, and ran two at a time on a virtual machine of 32 cores, in turn with `e605018`. *Ports* is the site of [the handover](the-handover.md). Cells give each fill's worst residence in milliseconds, and the seconds of beam that were partly built.

| Fill | `e605018` | Now | Target |
|---|---|---|---|
| Ports at 45,000 events/s, dispatcher killed | 740, 577, 614 | **463**, 339, 364 | 450 |
| The same, dispatcher hung | 1,118, 1,227, 1,062 | 387, 414, 368 | 650 |
| Ports at 30,000, a readout pauses | 573, 587, 591; 4.2 to 6.0 s | 508, 463, 468; none | 800; none |
| The same, 1% of packets lost | 748, 750, 1,308; 0.9 to 1.9 s | 508, 523, 524; none | 800; none |
| The first 30 s of the scenario of [stragglers](bugs/stragglers-pass-a-second.md) | Not run | 570, 587, 566; none | 1,000 |

One kill missed its target by 13 ms. That fill gave out 10,050 events again, where the others gave none and 2,074, and we have no trace of it. With 2,000 modelled builders, a killed dispatcher gives 154 ms and a hung one 304, at worst over four seeds.

**Half of the cores away for a second.** The figures are seconds of beam that were partly built or dead, on *Cores*. They include the shortage's own second and its backlog. None had dead time.

| Events/s | `ed613656`, before these changes | Now |
|---|---|---|
| 40,000 | 4.3, 3.1, 2.4, in turn with the new program. Earlier 1.8, 2.6, 1.3, 0.7, 1.1, 2.9 | 0, 2.0, 0.3 |
| 55,000 | 2.3, 2.6, 2.2. Earlier 3.7, 2.4, 3.9, 2.8, 2.8, 3.0 | 2.3, 2.3, 1.6 |

So six fills of six stayed under 3 s. The target asks for ten, and the old program's results swing widely, so this is not yet shown.

**`bench/overload`** was not run in turn with `e605018`, but for `slow-readout`. At `ed613656` it had no dead time. Its worst residences were 891 and 870 ms for `half-farm`, 581 for `half-farm-hangs`, and 1,176 for `slow-ports`.

`slow-readout` found a fault, on a machine that other work kept 80% busy. Three fills of three rose to levels 5 to 8, where `e605018` only fetched the readout last. On a crowded machine no readout was blamed for any wait, even one whose links showed it to be slow, so the farm got a false limit. A readout is now blamed there if it stands out on its links and has three quarters of the waiting. Six fills of six then kept level 0. The worst residences of the three full ones were 874, 718 and 1,083 ms, against 697, 789 and 807 for `e605018`, on a machine whose other load varied.

## What failed

| We tried | Result |
|---|---|
| Dropping a readout's limit as soon as nothing waits for it | No gain once the links were mended |
| Trying whole events as soon as the backlog has gone | No gain with the cores away, and dead time at 130% rose from 2.1 to 6.2% |
| Taking the top level once a lower one has failed for half a second | 0.4 points more dead time at 130%, and 60 ms less residence at 118% |
| Forgetting that a readout's lag began with a pause, once a later slice came promptly | A readout that stalls for 450 ms of every 500 kept the ladder up in half of the seeds or more |
| Trying prescales at once when parking is slower than judging was | No site of the 300 changed |

## Deleting estimates

We switched off 20 of the planner's estimates, singly or in groups, against the rig's tests, the sweep and the model. Three are gone: a successor's caution towards a lagging readout, which its small window replaces; a guard against fetching last while the backlog shrinks; and an allowance for a late readout's second wait.

Without each of twelve others, a test failed or the model did worse. The rest guard against rare losses that these judges do not play, such as a ring that overflows while dead time is being named, so their passing proves little. **So the planner is no smaller**, at about 3,300 lines. Its package comment is the one-page account.

## Still open

This was the state at the time. [A later entry](a-limit-that-confirms-itself.md) has the present one.

- A readout that falls to 15% of the beam while writes are slow has 2.5 s of work in its queue before anything can show it. Grants cannot be taken back, and that would be the cure. Half of a farm that parks slowly also loses beam at first. Both are in [`openbugs_test.go`](../internal/dispatch/openbugs_test.go).
- A machine that delivers half of the beam for 0.7 s takes this site's residence to about 1 s, whatever the planner does.
- With a retransmission timeout of 200 ms, losing 1% of the packets still has a readout fetched last in some seeds.
- Several of the rig's tests pass by a narrow margin. The one that limping builders cost a busy readout under 1% failed 5 seeds of 16, before these changes and after.
