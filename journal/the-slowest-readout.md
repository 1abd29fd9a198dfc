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

## 480 readouts at 200,000 events/s

A cluster of 657 machines could not be had. These 250 had 823 cores: 97 of four for readouts, 129 of three for the farm, and 24 of two.

| Layout | Result |
|---|---|
| Five readouts to a machine, whatever their boards | Stopped after 95 s, with about 160,000 events of dead time, all at 24 to 30 s. A machine with a hot board had to send 400 MB/s, and its round trips rose to 270 ms. Worst residence 2,075 ms |
| Hot boards and the dispatcher alone, five or six others to a machine; 120 farm nodes | **Passed** for 100 s at full rate, with a rack cut off for 45 s and two readouts restarted. Of 21,575,000 events none was lost, incomplete or shed, and 481 were spilled. Median 242 ms, 99% within 639 |
| The same, with 100 of the 120 farm nodes killed | No result. Our script began it before the last fill's control had stopped |

The worst residence was 687 ms until the cut, 959 at the cut and 1,167 at a restart. The rack's return did not raise it.
The aim was 99% within 300 ms and the worst within 600. A typical slice of 56 MB, in ms:

| Waiting to be given out | Fetch | Stage one | Write | Longest wait for one readout |
|---|---|---|---|---|
| 15 | 180; 135 while the cut kept builders busier | 2 | 38 | 21 |

| Design | Result |
|---|---|
| Ask the witness for marks every 10 ms, not every 53 | Kept. With 480 readouts on 61 machines slices had waited up to 100 ms to be given out, and then 55, in runs that differed in other ways too |
| Retries go to a builder that has just spoken | Kept; see below |
| **A shorter retransmission timeout towards the stores** | Kept. Writes took either under 120 ms or over 220, and stores saw holes in their streams: an ungranted burst loses its last packets |
| Judge while the rest of a slice arrives | Not built. Stage one now takes 2 ms of 240 |
| Grants sent ahead, or one wake-up for many builders | Not built. The fetch runs at 310 to 410 MB/s, about all that such a machine's network carried, so the grants' round trips are not the limit |
| Slices of half the size (`workers: 1`) | Not run. By the table it saves 70 to 90 ms, and it doubles each readout's messages |

The timeout was tried in the middle of the passing run, by setting it to 20 ms for new connections on one rack's builders:

| 40 builders each, the same 30 s | Writes | Over 200 ms | 99% of writes | 99% of slices, from collision to durable |
|---|---|---|---|---|
| 200 ms | 5,527 | 3.5% | 274 ms | 485 ms |
| 20 ms | 5,672 | 0.0% | 106 ms | 394 ms |

Before that the racks had 1.3% and 1.2%. The code uses 50 ms, to stay above a delayed acknowledgement; with it, 99% of writes took 130 ms or less in [the later run](#three-minutes-with-half-slices).

**What stops it** is the fetch. A slice's first attempt takes 240 ms, a stopped builder is noticed after 284, and a hedge waits for twice the typical time. So any slice that needs
a second attempt ends after 450 ms at best, and 1.8% of events were given out again. Only smaller slices or faster ports shorten both, and smaller slices work against the other aim, of halving a readout's processor time.
That was 1.2 CPU-s/GB, of which grants took 57% (35 points in the kernel's send), Go's scheduler 20% and marks 11%. The synthetic board, now a process of its own, took 1.35 more, so together they are above the 2.3 of `6fac9ee`, on other machines.

## After those runs, on one machine

No cluster could be had for these trials; [the run that followed](#three-minutes-with-half-slices) tests them. They are from two cores of a busy machine, over loopback, which leaves out the tunnels' cost.

### A readout's cost

The fills had no menu, and slices were held to the size that they have at 480 readouts. Figures are per cent of a core for a readout and its synthetic board, from two alternating rounds.

| | `6fac9ee`, one process | `67f4fc3` | `209ab82` |
|---|---|---|---|
| One board at 200,000 events/s, 430 grants a second | 10.0, 9.4 | 3.6 + 4.1, 3.6 + 4.1 | 3.0 + 3.2, 2.4 + 2.6 |
| Eight boards at 91,000, all on one core | 9.7, 9.5 | 4.4 + 4.2, 4.1 + 4.1 | 4.0 + 4.1, 4.1 + 4.0 |
| The same, dispatching | 9.3, 9.1 | 6.0 + 4.0, 5.6 + 4.0 | 5.6 + 3.9, 5.8 + 4.1 |

So one board costs 54 to 62% of what it did, and the readout's own process under a third. We suspected that the failure at 91,000 on 130 machines came from the second process.
These figures do not bear that out, but the dispatcher's readout is up to 9% dearer, and `6fac9ee` itself failed at 92,000. Only both programs on one cluster can settle it.

| In the profile | Design | Result |
|---|---|---|
| 18% of the readout in clearing pages and copying to them | Lend pieces from 32 KiB, not 128 | Kept; sending fell from 35% to 30% of a smaller whole |
| 27% in Go's scheduler, with 1,040 switches a second | One thread where readouts outnumber cores; chores on one beat | Kept; 680 switches |
| The same | One wake-up for many builders: read grants only every 4 ms | Not kept. 2.9% against 2.6, and 3.9 against 2.9 with half slices, in one run each |
| A third of the board in cache misses | Load 16 records at once | Kept; 22% of a smaller whole |
| 950 switches a second for the board's 100 rounds | A kernel timer, which leaves Go's monitor asleep | Kept; 270 switches |

What is left of the readout is flat: a fifth in being woken, a quarter in the kernel's send, and nothing else over 6% by itself.

### The tail

A scale model has real processes, kills, stops and a cut of a third of farm and stores. It has the timing of 480 readouts, and each builder sleeps as if its port carried 280 to 400 MB/s.
Its 23 or 30 builders stand for 120 or 160. It lacks the tunnels' stalls, and lasts 40 s. Each entry is one run: median, 99% and worst, in ms.

| | 120 builders | 160 builders |
|---|---|---|
| Slices of 56 MB, as on the cluster, which gave 242, 639, 959 | 242, 803, 1,064; 233, 868, 1,130 | 217, 319, 639; 217, 319, 673 |
| The same, with a patience of 169 ms and hedges from 160 | | 217, 319, 623 |
| Slices of 28 MB (`workers: 1`) | 135, 418, 585; 129, 303, 467 | **129, 217, 517; 129, 217, 599** |
| The same, with that patience and those hedges | 129, 303, 522 | 129, 201, 412 |

We had blamed the fetch alone. **The other cause is room**: with a rack gone, 80 ports carry the beam at nine tenths of their speed, slices queue in the builders, and their hedges add to the queue.
Half slices on a farm a third larger meet the aim here, and cost a readout about a tenth more (2.9% of a core against 2.6). Both are settings of the site. The shorter patience
is not kept, since tunnels stall for 211 ms and it would take those builders for dead. A model of 45 builders with half slices overloaded its two cores, and lost 30% of the beam.

### One slow readout

One of four readouts had its port limited for 16 s of a 28 s fill at 2,500 events/s. No run had dead time or an incomplete event, and each drained within 1.1 s.

| Its port carries | Spilled, of 67,750 | Worst residence, ms | `6fac9ee` |
|---|---|---|---|
| Three quarters of what it must send | 9,741; 9,394 if it dispatches | 1,155; 1,162 | 31,130 and 1,218 |
| A third, and it dispatches | 29,347, with prescales | 1,183 | 35,708 and 1,845 |

A readout that is short of processor is the harder case, since spilling takes more of it. The step `slow` with a factor of 100 cost only time: 926 ms at worst.
Put at the lowest priority beside two busy loops, a readout got 1.2% of a core where it had used 1.9%. Of the 40,000 events of those 16 s, **3,974 were dead time and 208 incomplete**,
with a worst residence of 4.6 s. That is less than its shortfall, and more than time and spill. `6fac9ee` used 3.4% with its boards, got 1.1%, and lost 27,644. Each is one run.

## Three minutes with half slices

These runs are of `8541942`. We asked for 299 machines and got 265, with 854 cores, so the farm had 140 nodes and not the model's 160. They had three cores each and `workers: 1`.
The dispatcher and the 24 hot boards had machines of their own, 80 machines of four cores had five or six readouts each, and there were 17 stores.

| Fill | Result |
|---|---|
| A rehearsal on 18 machines: 21 readouts, 5,000 events/s for 15 s, a rack cut off for 6 s | Passed: 104, 217 and 406 ms |
| `full-size.yaml`, seed 2701; 47 farm nodes and 6 stores cut off from 70 s to 115 s | **Passed.** Of 37,575,000 events none was lost, incomplete, spilled or shed, and 0.7% were given out again. Stage one's median was 10.0 µs |
| `third-of-farm.yaml`, twice | **Failed**, with 1,302,347 and 1,012,293 events of dead time; see [the-ladder.md](the-ladder.md#a-third-of-the-farm-at-full-size) |
| The same with 4 GiB of spill | No result. Our script gave up the machines before the beam began |

| Residence, ms | Median | 99% | Worst |
|---|---|---|---|
| The model, for 160 builders | 129 | 217 | 599 |
| Until the cut | | | 499 |
| Until the first restart, at 170 s | 143 | 270 | 734, as the rack was cut off |
| The whole fill, with three restarts | 143 | 467 | 943 |

The third row's quantiles are from the histograms of three readouts, which agree; there about 2,000 of 32 million events took over 600 ms. The rack's return did not raise the worst.
A typical slice of 28 MB waited 25 ms to be given out, and took 81 to fetch, 3 to judge and 20 to write. In the cut's first 10 s, 99% of slices took up to 484 ms and of writes up to 205.

**Half slices cost the readouts more than the model said.** They took 1.7 CPU-s/GB, where slices of 56 MB had taken 1.2 on other machines. The synthetic board fell from 1.35 to 0.9.
Together that is 2.6, against 2.3 at `6fac9ee` on yet other machines. With slices of 84 MB, in the last 8 s of a later fill here, readouts took 1.4 and the median slice 305 ms.
So the halving seen over loopback does not show here, and one site cannot have both aims.

The comparison with `6fac9ee` on 130 machines, and `short-farm.yaml` on this code, were not run: we asked twice for the machines, and could not have them.

## A rack that is cut off

An idle builder says nothing, so a retry went to the quickest idle one, which could be in the same rack. On the dispatcher's test bench a slice was passed on until it was 631 ms old.
Retries now prefer a builder that has just spoken, and it stays under 285.

## A spare

Three readouts took 1,000 events/s over TCP, with a `readout_buffer` of 20 s, on eight machines. The dispatcher's machine was destroyed, and a spare was started by hand.
All 59,000 events were whole, the audit was clean, and the worst residence was 3.6 s.
