# A limit that confirms itself

## The problem

In [the brief's test](the-briefs-test.md) on crowded virtual machines, the planner held back a site that had room. One trace at 100,000 events/s shows how. After a short stall, 20,000 to 47,000 events stayed queued for five seconds, with about 55 slices in flight. When the window opened, the site delivered 145,000 events/s.

The planner took what was delivered for a readout's limit, and allowed that limit 167 ms of queue. On this site a slice waits about that long for some readout by chance. So the window let exactly as much through as the limit said, whatever the limit was.

The traces showed four more faults of the same kind:

- Results lag a rising beam by a slice's time, so on the ramp every resource in turn got a limit below the beam. Even stores that wrote in 5 ms did.
- The first results of a stall are those that got past it. They blamed the farm, or a readout by chance, and those limits kept the ladder up for seconds.
- The ladder prescaled only to make a backlog shrink faster, after the site could carry the beam again.
- The thresholds were shares of two seconds of the present beam. At a tenth of the rate, the memory holds twenty.

## The model

[The site's model](a-model-of-the-site.md) showed none of this, because its network was too even. It now has *crowded hosts*. Three messages in a hundred are held up, a few machines are slow to send their first pieces, and three times a second some readout's machine stands nearly still for up to 0.2 s. The cases add longer stalls to that.

The *control* is the same dispatcher with no window and no ladder. Cells give the share of the fill that was shed, and the mean of the worst residences, over 16 seeds or more. The old planner ran only four seeds of the second case.

| Case | Before | Now | Control |
|---|---|---|---|
| The ramp | 3.4%; 627 ms | None; 614 ms | None; 630 ms |
| A machine is starved for 2 s on the ramp | 53%; 2,036 ms | None; 2,034 ms | Not run |
| A machine stutters for 5 s | 13%; 1,201 ms | None; 927 ms | None; 906 ms |
| A machine stalls as the dispatcher changes | 42%; 1,014 ms | None; 923 ms | None; 922 ms |
| A machine is starved for 1.5 s | 39%; 1,909 ms | **29%; 1,785 ms** | None; 1,674 ms |
| The same: events that the low-priority line missed | 16% | 7.9% | None |
| A machine falls to a quarter of the beam for 4 s: dead time | 3.8% | 3.9% | Not run |

## The changes

The rule is that **what was delivered is a limit only where work is seen to queue, and may not throttle the site below what the beam needs.** The figures are from four to sixteen seeds, each at the time of its change.

| Change | What it gained |
|---|---|
| A readout or the stores get a limit only if attempts wait there. A new limit goes when the blame moves | These went in together with the next, and ended the shedding on the ramp |
| The first step waits for a share of the whole memory, unless builders are missing | See the second case above |
| A readout's limit holds nothing back below twice what a calm site has in flight, unless that readout is seen to send from a long queue | With the changes above, it ended the shedding at a handover, which had been 16% |
| Results that only get later hold nothing back below 1.5 times that | The stuttering machine went from 17% shed to none |
| The first step waits for three times a calm slice's time | On a ramp of 3 s, shedding fell from 3.2% to 0.6% |
| A successor that is still catching up takes no step below a backlog of 0.9 s | One handover in eight had prescaled |
| Nothing is prescaled once the site has a tenth to spare, and a probe may run while the site is behind | Not measured by themselves. On a readout that was slow for 3 s, neither changed anything |
| Past 65% of the memory, results outweigh estimates | It comes from a real trace, as described below. The model gains nothing |

## What failed

The first five are in `9baf831c`, behind switches.

| We tried | Result |
|---|---|
| Raising a limit with each slice that met no queue, as TCP's slow start does | Past a port's limit, 3.1 s of beam was lost where 2.5 s may be. With a looser trigger, a slow readout's load was reported as under 1 |
| No limit while most slices are as quick as calm ones | A light beam was shed beside an ample spill |
| A limit for the farm only if its builders are over half busy | A short farm with a late readout lost 1.7 s |
| Allowing a queue of 1.5 times a calm slice's time | With all ports halved, dead time rose from 14.2% to 16.6% |
| Waiting for 3.5 times the calm backlog | A readout at half of the beam took residence from 1,145 ms to 1,760 |
| The least window in all cases | A readout at an eighth of the beam lost 1 s, and slow stores were flooded |
| Closing the window whenever a readout holds the builders up (`e981bb98` compares the options, with the switches of `9baf831c`) | A stuttering machine then has nothing to send in the moments when it runs. It shed 25% |
| Leaving out the farm's estimate whenever a readout holds the builders up | Two builders that were short themselves blamed a readout, and the ladder came down in mid-shortage. It is now left out only before the climb |

We did not build a ladder that goes by age alone. [Its prototype](the-control-of-load.md#what-failed) drops far more than the shortfall, and the traces put the fault in the window. **So the planner is no smaller.** It has about 3,400 lines.

## On real machines

The first half of these changes ran on 250 virtual machines, which were more crowded than before. The fill at 110,000 events/s lost 148,000 events, and its trace tells why:

- 147,000 went while a machine with boards that every event needs was starved for about three seconds. The ladder stood on the step that relieves it most within half a second.
- 1,248 were the planner's doing. It estimated that fetching two machines last was enough, and climbed two seconds after the results had shown otherwise. A starved virtual machine is short of time for messages, and that step adds some.
- The rule against prescaling for a backlog's sake took the ladder down with the memory 80% full. It now holds only below 65%.

On one machine, `bench/overload` ran on four cores in turn with the old planner, before the changes that came from that trace and from the stuttering machine. No fill had dead time. Cells give the worst residences in milliseconds.

| | Before | After |
|---|---|---|
| `slow-readout`, at a third of its need | 634, 886, 707 | 634, 673, 645 |
| `slow-ports`, whose limit is 2,000 | 2,487, 2,237, 2,399 | 2,082, 2,108, 2,262 |

## What is left

- **A stall of over a second still sheds.** For its first second it cannot be told from a lasting shortage, and a lasting one causes dead time unless a step is taken by then. Only grants that can be taken back would allow a longer wait. The same holds for the starved readout in [`openbugs_test.go`](../internal/dispatch/openbugs_test.go).
- **Boards stay fetched last for two to four seconds after a stall,** because the probe needs three rounds or more. One slow machine also keeps all the others fetched last.
- **At 130% of its top rate** the model's site still has dead time: 7.7% of 20 s, where it had 7.8%.
- The model's limit for the low-priority line's loss in a stall of 1.5 s is narrow. One seed in 16 misses it.
