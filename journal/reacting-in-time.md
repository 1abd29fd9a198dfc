# Reacting to a shortage in time, with no spill

## The problem

Production has no spill, so the readouts' 2 s of memory are all the time that there is. Three things showed that the dispatcher used too much of it.

- On 480 readouts, one slow machine kept the site at level 0 for four seconds, and 324,000 events were dead.
- Killing half of a farm that was 70% busy took residence to 1.7 s. On a crowded machine the same fill reached 2.7 s and lost 10,450 events.
- Five tests on the scheduler's rig were expected to fail. They had a readout that fell to an eighth of the beam, a port that kept slowing, a port past its limit, a short farm beside a late readout, and a farm that was ten times too small.

## The common cause

We printed the dispatcher's estimates every 100 ms for each of those tests. In the first, the site's throughput had halved 0.3 s after the fault. But the dispatcher recorded a limit only after 0.8 s, and climbed after 1.1 s. Both steps waited for a queue to grow old, although the comparison of throughput with the beam had long given the answer.

Meanwhile the slow readout was given 2.3 s of work in whole slices, and no later prescale could act until it had sent them.

## The rule

1. **A growing backlog is a measurement of capacity** (`Dispatcher.pressed`). If the site delivers under 90% of the beam and its backlog has grown by 0.125 s, what it delivers is its limit.
2. **The ladder is climbed when that shortfall would take the backlog past 1 s** (`outgrowsMemory`). A shortage is assumed to last as long again, so a steep one is met at once and a slight one later. The backlog is then held at 0.5 s, where it was 0.8 s.
3. **Until then, the work in flight follows the last few results** (`trend`), and not an average over a quarter of a second. The slow readout then gets 1.4 s of work, and not 2.3 s.

Four smaller faults appeared in the same traces.

4. A port that keeps slowing looks like a delay, because the dispatcher gives it less and its wait stays the same. The dispatcher then doubled the port's queue. A delay begins with a pause in the results, so without a pause it now needs stronger evidence, and every readout's queue is held to 0.17 s.
5. The level followed only the work that was queued. An event that will be over 1.3 s old now calls for the best step, whatever the estimates say.
6. The bound on what fetching costs began at zero and included time spent behind other slices. Parking therefore seemed too dear to a farm that was far too small.
7. What a level saves was not learned while busy events were parked. A farm that went straight to that step kept the first guess, and its load was overstated.

## What each part gains by itself

Each row switches one part off on the rig. A cell has the seconds of beam that were dead, and the first column has the worst residence. The rig is deterministic, and each cell is one seed.

| Without | Half of the farm, ms | A port at 0.12 | A port at 0.103 | A port that keeps slowing | A port past its limit, where 2.0 must go | A short farm and a late readout | The load shown for 460% |
|---|---|---|---|---|---|---|---|
| Nothing | 786 | 0 | 0 | 0 | 2.46 | 0 | 502% |
| 1 | 799 | 0 | 0 | 0 | **3.46** | **0.09** | 502% |
| 2 | **1,371** | 0 | 0 | 0 | 2.46 | 0 | 507% |
| 3 | 786 | **2.06** | **3.72** | 0 | **14.86** | 0 | 502% |
| 4 | 786 | 0 | **1.61** | 0 | **2.91** | 0 | 502% |
| 5 | 786 | 0 | 0 | 0 | 2.46 | **0.55** | 502% |
| 7 | 786 | 0 | 0 | 0 | 2.46 | 0 | **1,568%** |
| Any of them, as before | 1,346 | 1.63 | 2.75 | 2.63 | 4.55 | 2.82 | 530% |

The farm that was ten times too small lost 2.84 s before, and loses nothing now. Part 6 was not switched off by itself, but that test began to pass in the step that added it. The top level needs a port of 0.098, so a readout can now fall to within 5% of that at once, and nothing is lost.

## On real processes

The site had six farm nodes of one core each, about 70% busy, and no spill. Its readouts, generator, stores and control shared two more cores. Three farm nodes were lost for 7 s. In the second case they hung, together with the dispatcher, control's leader and a rack of stores. A cell has each run's worst residence in milliseconds, with any dead events in brackets.

| Machine and program | Killed | Hung with the leaders |
|---|---|---|
| A shared machine, before | 2,743 (10,450) | Not run |
| The same, with this change | 1,178 | 1,096 |
| The same, later, with a load average over 100 | 1,397; 1,135 | 2,457 (2,401) |
| A slower machine that ran at least five other sites, `f2fe9f4` | 3,364 (5,358); 1,988 (8,060); 1,915 (2,447) | 1,923 (8,737); 1,903 (4,771); 2,425 (7,460) |
| The same with this change, in alternate runs | 1,850; 1,610; 2,017 | 2,255 (12,068); 1,200; 2,728 (21,288) |

So a kill no longer caused dead time in any run, but **the aim of 1.2 s was met in only two runs of six, and the second case still lost events in three of five**. Running so many sites at once was our mistake: we did not measure how busy that farm was, and it may have been past its limit. In the traces that we have, the dispatcher climbs when the oldest event is 0.5 s old. The rest of the wait builds up while it parks events unjudged, which carried about a fifth of what it had estimated. Parking is not tried before it is needed, and the dispatcher does not correct its price.

The pair of fills that compares a slow spill with none passed once with this change, and lost nothing up to 39,062 events/s. It had failed once before the change on a crowded machine, and we did not find a cause. Far past the limit, two fills side by side differ by over a tenth in either direction, with `f2fe9f4` too.

## What it costs

A shortage that would have ended by itself can now shed low-priority events. With no spill, a farm at half of the beam for 1 s drops 0.5 s of the low-priority stream, and one at 80% for 2 s drops 0.4 s. Before, both dropped nothing and reached a residence of 0.85 s. With a spill, neither drops anything. A lasting shortage drops about 0.3 s more, because it begins to shed earlier.

The fill's check that an event had waited 0.8 s before any early prescale could no longer hold. It now also accepts a wait of 0.4 s, if the readouts' own histogram shows a queue behind that event.

## What failed

| We tried | What happened |
|---|---|
| Climbing at a backlog of 0.5 s whatever came before | A readout that began to answer 600 ms late looked like a site at a seventh of its speed, and events were shed. A measurement that spans a pause now needs the old 0.9 s |
| A fixed look-ahead of 0.5 s | Half of the farm gave 1,054 ms on the rig, but 1,421 ms on real processes, where the first parked slices are slow |
| Never raising the delay's estimate while a queue is suspected | Noise then only lowered it. It reached zero, and a late readout was starved up to the top level |
| Separate bounds on fetching for one round of grants and for two | No gain, so it was removed |
| Skipping old events as soon as no step seemed to carry the beam | That was the old rule. The estimate lags after a change of step, so 0.45 s was given up that the top level could have carried. Events are now skipped only once dead time has begun |

A lower held backlog also kept stale limits alive for longer, since the ladder came down less eagerly. So a limit is now forgotten faster the longer it stays unmet, and idle builders raise the farm's limit at once.

## What remains

Whole slices that a readout has already been asked for cannot be taken back, since their bytes may be in the kernel's queue. Past the readout's limit, the time that they take is lost on top of the shortfall.
