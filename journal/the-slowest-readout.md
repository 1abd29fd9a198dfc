# The queue at the slowest readout

These are the first runs on many machines of the rings, the succession and the ladder. The machines were virtual, with a tunnelled network that runs on their own
cores, and differed in speed by up to a factor of 2. Each row is one run.

## The problem

`short-farm.yaml` came through its 45 s with a sixth of the farm, and then lost 25,690 events in the ten seconds after the farm came *back*.
The builders' trace showed why. The dispatcher's readout had one core and was near its limit even in health: slices waited 140 ms for it. Then:

1. Sixty new builders each asked it for 1 MiB of padding to exercise their links, which is 0.6 s of what it could send.
2. They were idle, so all were given spilled backlog, in slices of up to 51 MB.
3. Slices that waited in that queue overtook each other, and so got hedges.
4. Waits reached 1.5 s. The dispatcher's own calls were as late, so the next readout took over, with no ladder, and built 14,294 events without the first.

## Options

| Option | Verdict |
|---|---|
| Readouts answer grants oldest first, a few at a time | Not built. Our processes had under a third of those machines' busy time, and sending never blocks, so we believe that the queue is in the network beneath them |
| A longer wait before a takeover | Not built. It spends the readouts' memory on every real failure, and leaves the queue |
| Always allow half as much fetching | Not built. A short farm's slices take 450 ms in the builders' own queues, and it would be left idle |
| **Builders report their longest wait for a readout** | Built. Past two thirds of the patience, half as much is fetched at once, and slices in the queue get no copy. Backlog starts with one slice, grows while its waits are short, and is halved when they are not |

The padding is now 128 KiB at most. Spilled events drain more slowly from a readout with little to spare, which is the price.

## Runs on 130 one-core machines

| Fill | Readouts | Events/s | Dead time | Worst residence, ms | |
|---|---|---|---|---|---|
| `short-farm.yaml`, before | 40 | 30,000 | 25,690 | 3,050 | 14,294 incomplete |
| The same without its step | 40 | 30,000 | 0 | Under 2,000 | Saved 875 `muons`, 233 `jets` and 1,164 `charm` |
| `short-farm.yaml`, after | 40 | 30,000 | **0** | 1,628 | Saved **875 and 233**, and 757 |
| `top.yaml`, after | 60 | 91,000 | 0 | 1,790 | Failed: 14% spilled and 70% built in two steps. The dispatcher's readout and one other fell behind from 55,000 to 70,000 |
| `top.yaml`, before, clocks not set | 480 on 61 | 25,000 | 71% | 7,640 | 60,375 incomplete. Readout machines at up to 98% |
| A rack cut off for 13 s, two readouts restarted; after | 480 on 61 | 12,000 | 0 | 709; 889 with the cut; 1,725 with a restart | Nothing incomplete. The second restart brought 15,524 events built in two steps |

The last release lost half of the beam or more when one readout was short. At 91,000 events/s the site now spilled, prescaled and lost nothing. In two steps the slowest readouts
were those of the calorimeters and muon stations, which send as much as before.

Eight readouts to a core carried 25,000 events/s before the rings, and do not now. Each has a detector process of its own, and the pair wake each other 100 times a second.
At 12,000 events/s each of the two took 2% of a core. Only a fifth of the readout's time went to grants, a fifth to marks, a fifth to Go's scheduler, and a tenth to its metrics and certificates.

**Dispatching costs a third of such a machine**, by comparing it with its neighbours. Its process took 13% of a core at 480 readouts, three fifths of that in calls, and the rest is the network's cost for each packet.
So give the first in line more cores than the others.

## A rack that is cut off

An idle builder says nothing, so a retry went to the quickest idle one, which could be in the same rack. On the dispatcher's test bench a slice was passed on until it was 631 ms old.
Retries now prefer a builder that has just spoken, and it stays under 285.

## A spare

Three readouts took 1,000 events/s over TCP, with a `readout_buffer` of 20 s, on eight machines. The dispatcher's machine was destroyed, and a spare was started by hand.
All 59,000 events were whole, the audit was clean, and the worst residence was 3.6 s.
