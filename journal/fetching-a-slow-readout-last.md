# Fetching a slow readout last

## The problem

On 480 readouts, one tracker machine of 76 put the whole site on its top prescale, while the median machine was under two thirds busy. Stage one reads only about 6% of the tracker's bytes. But the existing two steps could not use that without a prescale, because the charm line declares that it needs the tracker, and every event that it examined was fetched whole.

## How finely to fetch

We hid some boards from stage one of the reference menu, and counted the events that it then could not reject. Of all events, 3.4% pass stage one and are needed whole anyway.

| Tracker boards hidden | 1 | 6 | 10 | 60 | 160 |
|---|---|---|---|---|---|
| Events that need them | 5.2% | 15% | 18 to 28%, by layer | 87% | 100% |

Fetching a readout's whole record for each such event would suit readouts of one board. For a readout of ten boards it would leave almost no margin on a port cut to a third, and for one of sixty it would gain nothing. So stage one reports which boards each event's algorithms asked for, and a middle step fetches only those (`builder/last.go`). An event that then asks for yet another board is built whole. Readouts of one board skip the middle step, which would only double their messages.

Whatever is kept is still built whole and judged afresh, so the step cannot change a decision. The boards are recorded in the setting all the same, since they say which fragments of rejected events were never verified.

## Choosing the step

The step sits directly above building whole events, and is priced like the others (`dispatch/last.go`). Builders report the share of those boards' fragments that they fetched. It is not combined with early prescales: at the top level those already cut a tracker readout's bytes to 2%.

The first version passed every test on the rig, and failed on real processes. Each row is one run of `bench/overload/slow-readout.sh` on four cores: 48 readouts at 5,000 events/s for 30 s, with one port cut to a third.

| Version | Unexamined events | Saved, of 17 in health | Median and worst residence, ms |
|---|---|---|---|
| The step is chosen like any other | 82,925 | 12 | 770; 1,586 |
| With the first four changes below | 2,732 | 17 | 50; 1,386 |
| With the fifth too | 0 | 17 | 50; 1,029 |

The first four were made together, from one trace, so we do not know what each gains by itself.

1. **Half of the wait was hidden.** A builder timed a piece until its frame arrived, but a slow port sends the frame at once and the bytes slowly. The rest was booked to the farm, which then seemed short, and only a prescale relieves a farm. The time in which the bytes trickle in now counts. The share of the attempts' time that was blamed on the readout rose from 0.6 to 0.96.
2. **The ladder mixed whole slices in** to hold the backlog at 0.5 s. That is right for a prescale, which should drop as little as it can. Here it kept the port saturated for no gain. The dispatcher now stays on the step.
3. **A real port shares itself among its connections**, so slices finish in bursts. The pauses between the bursts were taken for a readout that stalls, and that closed the step. Only pauses that were seen while the site kept up now count.
4. **Messages were priced at a fifth of a readout's cost.** That suits its processor. For its port they now count for a tenth.
5. **Hedges doubled the queue.** Slices at a port that has just slowed finish out of order, so about six of them looked like stragglers, and were fetched again whole. There is now no hedge while the site is falling behind and attempts mostly wait for a readout, unless the slice's deadline is near.

### One good run proved too little

We landed that version after two clean runs. We then alternated it with `f2fe9f4` three times on new seeds, with eight cores of a busy 32-core machine. The old program left 86,955, 85,688 and 86,051 events unexamined, and the new one 289, 0 and 1,651.

Those few fell in the first second. The step's cheap slices overtake the whole slices that the port already has, and a slice's bytes count only when it ends. So for a moment the port seemed to deliver 0.14 of the beam, where it delivered 0.33, and the step seemed to have failed. The rig cannot show this, because its ports serve slices in order.

| Keeping the step although it seems to fall short | Runs that left events unexamined |
|---|---|
| Until half of the recent events had been built at that step | 5 of 11 |
| Until the earlier whole slices have ended (`extendTrial`), with the backlog allowed to reach 1.5 s meanwhile | 1 of 8 |

In that last run one slice passed 1.3 s after the trial had ended. The backlog may now reach 1.5 s for as long as the step is in use. With that, five runs of six on new seeds were clean. In the sixth, on a crowded machine, a slice passed 1.5 s and 1,176 events went unexamined. None had dead time.

The step also brought a data race. A builder's session asked the setting of a running attempt whether it took several steps, which copied the whole setting while a late mask was being added to it. The race detector found that in a test of masks. The session now notes the answer when the attempt opens.

## Finding out that the readout has recovered

Other limits are simply forgotten until they are met again. We set that aside on paper: a readout that is still slow would get a second of queue every few seconds, each time with a risk of a prescale. A single whole slice is no test either, since on a large site one slice is a millisecond of beam.

So each half second begins with a stretch of whole slices, which grows while they wait no longer than usual, and is halved when they do (`dispatch/probe.go`). The stretch was first measured by the clock. A new dispatcher gives out its whole backlog in one millisecond, so all of that became a probe, and events were dropped. It is now counted in events.

## What it costs

In the runs above the farm used 24 processor-seconds. Events that ask for a slow board are judged twice or three times.

The step saves no messages. On the rig, whose readouts spend 30% of their time on messages, it carries a readout down to 0.4 of its need. Below that the dispatcher may try the step before it finds that prescales are needed: a port at 0.2 then reaches a residence of 1.41 s, where it was 1.08 s. Nothing is lost.

## What is not tested

The simulation's network has no bandwidth, so its dispatchers never choose this step. It gives the setting to one slice in eight instead, which tests builders, stores and the ledger under its faults. The choice itself is tested on the scheduler's rig and by the script. It has not run on many machines.
