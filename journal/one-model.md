# One model for scheduling

## The problem

Well inside its capacity `6bf5b62` was exact, and near it the site tipped over. With 480 readouts it held 200,000 events/s, shed 77% of the beam at 260,000 and lost 1.2 million events at 300,000, while most machines were
under half busy. One readout machine was at its limit, and nothing said so. On one machine, a spill caused dead time that no spill avoided, a readout that only answered late held back a fifth of the beam, and a stale level
prescaled events with the buffer empty.

The traces had one thing in common. Each of 14 feedback loops in the dispatcher watched a symptom, such as a queue or a wait, and none knew what was short. So a hedge fetched again from the readout that was behind, and a cap on
fetching took a late answer for a queue. The old ladder's test had one readout and no queue, and passed everything.

## The choice

We replaced the controllers that search with one estimate and a calculation.

- `capacity.go` measures a limit for the farm, each readout machine and the stores. A limit is what the site delivered while work was waiting, and belongs to the resource at which attempts spent their time.
- `costs.go` says what each step of the ladder asks of each resource. The prices are learned from results.
- `ladder.go` takes the first step that carries `rate + (backlog − 0.8 s of beam) / 1 s`. The backlog counts what builders hold, since a step acts only on new slices.
- `buffer.go` does the same in bytes. `assign.go` bounds each queue by time, and `hedge.go` pays for copies from what the beam leaves.

A tuned proportional controller was the alternative, and was what we had. It has to find the level by passing it, behind a delay of half a second, and that is why it went 11, 4, 11, 0, 11.

## The rig

`rig_test.go` runs the product's dispatcher and builder sessions against 480 readouts on 80 queueing ports, with a cost for each message, loss, reports that are 480 ms old, a spill and stores of limited speed, and builders that limp.
`rules_test.go` holds it to the seven rules. `6bf5b62`'s dispatcher, put on the same rig, fails 35 of the 124 cases of rules 2 to 7, and shows each fault of the real traces:

| On the real site | `6bf5b62` on the rig |
|---|---|
| A readout that only answers late holds the beam back | One that answers 400 ms late costs 4.3 s of 15 in dead time |
| A spill causes dead time | 0.71 s with a spill and none without; with a slow one, 6.8 s against 3.7 |
| The level swings | With slow stores, 36% of the beam is at level 0 and 47% at level 11 |
| A stale level outlasts a pause | It does |
| Parking brings on prescales | The buffer reaches 89%, and 12 s of the stream are dropped with room in the spill |
| Trials and hedges cost the readouts | 1.2% more bytes with limping builders, and 22,000 events fetched again for slow stores |
| Throughput falls past the limit | It builds 5.8 s of 10, where 6.9 fit |

In a plain overload with no spill it does about as well as the model did at first. [The next entry](hidden-waits.md) has those figures.

### What each part gains by itself

Each row switches one part off. A cell has the seconds of beam that were dead, and the seconds' worth of the low-priority stream that was dropped, in 20 s of trouble. Each is the mean of three seeds.

| Without | A sixth of the farm | One port at 60% | A first-step machine at 70%, with a spill | A sixth of the farm, with a slow spill | Stores at half |
|---|---|---|---|---|---|
| Nothing | 0, 14.6 | 0, 11.2 | 3.71, 11.6 | 0, 14.6 | 0, 11.8 |
| Skipping work that would miss its deadline (rule 2) | 0, 14.6 | 0, 11.2 | **13.97**, 2.3 | 0, 14.6 | 0, 11.8 |
| The bound on work in flight (7) | 0, 14.6 | 0, 11.1 | **14.37**, 1.6 | 0, 14.6 | 0, 11.8 |
| Distrusting a spill that lags or competes (6) | 0, 14.6 | 0, 11.2 | **4.69**, 9.1 | **0.68**, 14.0 | 0, 11.8 |
| The budget for copies (3) | 0, 14.6 | 0, 11.4 | 3.91, 11.4 | 0, 14.6 | 0, 11.8 |
| The margin of 5% between steps (4) | 0, 14.6 | 0, 11.2 | 3.75, 11.6 | 0, 14.6 | 0, 11.8 |
| Counting the work that builders hold (2) | 0, 14.5 | 0, 11.0 | 3.72, 11.5 | 0, 14.5 | 0, 11.5 |
| Remembering a limit that is relieved (1) | 0, 14.6 | 0, 11.2 | 3.71, 11.6 | 0, 14.6 | 0, 11.8 |
| Holding the spill (3) | 0, 14.6 | 0, 11.2 | 3.60, 10.1 | 0, 14.6 | 0, 11.8 |

Two parts keep a hopeless overload from collapsing, and one keeps a spill from doing harm. The other five show next to nothing in these cases. Holding the spill is even slightly worse here, though it decides the real runs
with a starved readout below. The rig is kinder than machines: its speeds do not drift, and nothing in it shares a processor. The computed level itself cannot be switched off, since nothing would be left.

## What real processes taught

Every item here passed the rig first.

| We guessed | What happened | Now |
|---|---|---|
| The farm's strength is the sum of its builders' weights | Each change of weight looked like a jump in capacity | It is the number of builders present |
| A queue of 0.75 s, or of 0.5 s, is harmless | It used up deadlines and delayed the dispatcher's calls, so a busy readout was skipped and 161,000 events were incomplete | A known queue holds at most 0.25 s, and a readout that delivers is never skipped |
| A slice at 1.5 times the usual age is due for a hedge | 6% of events were fetched again | A hedge needs the remaining time to be long, which gave 1.3% |
| The readout that an attempt waited for is the bottleneck | On one machine the waits are spread over all of them. On many, a saturated readout was booked to the farm | A wait must stand out, and counts double if the readout says that it is saturated |
| The beam's rate is the events marked in the last half second | Marks come late under load, so the rate was too low just when it mattered | The window ends at the last mark |
| A held spill should be let go at 82% of memory, as a last resort | Dead time on the rig rose from 3.8 s to 5.3 s | Reverted |
| Early slices can be as large as a builder allows | Throughput dipped at each change of level | They are 1.75 times as large, and only when most bytes stay unfetched |
| Two steps relieve a readout in proportion to the bytes | A readout of 160 boards was bound by its walk over records, at 4.9 to 6.9 µs an event | It walks several records at once, at 3.3 to 3.7 µs |
| The first results after an outage measure the site | They showed a shortage, and an idle farm shed events with the spill empty. A burst of results once showed a capacity of six times the beam | A measurement starts afresh after an outage, and a spill is trusted until a shortage has lasted 0.5 s |
| An attempt whose builder fell silent tells nothing | A farm that only twitched was never measured, and lost events at level 0 | Time that the builder did not see counts against the farm, and dead time in a working site starts the ladder |
| A quarter of a second is long enough to measure | A readout that stalls for 300 ms made capacity swing between 0.3 and 12 times the beam | A measurement covers a typical attempt |
| The spill can be let go once the backlog is under control | A readout with 2% of a core then spent it on spilling: 1,783 to 5,284 lost in three runs, against none without a spill | It stays held unless a straggler needs it: none lost in three runs |
| An untried spill can be trusted until it lags | On a crowded machine, that left 0.45 s to react | A heavy spill on such a machine is held from the start |
| Floating point is good enough for "the head less a share of memory" | With IDs above 2^53 the whole fill was given up. The independent checker found it | IDs are compared as integers |
| Fetching can cost a builder nothing if it is all waiting | Parking looked free, and a slice's size became undefined. An independent reader found it | Fetching is at least 5% of a builder's time |

## On 480 readouts

The site had 296 virtual machines with 836 cores: two cores for each hot board, the other readouts by sixes on four cores, 140 farm nodes with one worker, and 50 stores. Its hosts took up to 56% of a readout machine's time,
and which machine was slowest changed from minute to minute. It carried about 200,000 events/s at first and under 150,000 a quarter of an hour later. So only neighbouring runs compare, and each row is one run.

[`over-the-top.yaml`](../bench/sites/over-the-top.yaml) has 12 s at 200,000 and then 28 s at 285,000, which is more than the calorimeter's machines can send at any level.

| In the order run | Dead, of 11.4 million | Spilled | Fetched again | Worst residence |
|---|---|---|---|---|
| The model, with 0.5 s of queue at a readout that has processor to spare | 2,858,867 | 403,987 | 30,740 | 3,356 ms |
| `6bf5b62` | 4,108,113 | 2,829,506 | 498,952 | 3,838 ms |
| The model, with 0.17 s of queue at every readout | 1,801,529 | 115,781 | 58,679 | 2,125 ms |
| As it is now: 0.17 s at a machine that is over 40% busy | 2,020,794 | 317,937 | 43,513 | 2,730 ms |

We had assumed that a queue at a port costs only time. Bare sockets on the slowest machine disproved that. With pieces of 90 KB from six sources, it sent 110 MB/s to 4 builders, 300 MB/s to 20, and 145 MB/s to 140, and in the last case
it sent hundreds of segments again each second. That is why the readouts of the first step send so many segments again: every builder turns to the same few at once. The shorter queue took what the site delivered from about 185,000 events/s to 220,000,
which is about 290 MB/s of that machine. We kept the longer queue for a machine with little to do, since its wait may be a delay, and the rig's late readout then needs it. Pacing at the readout itself was not tried.

| Other fills | Result |
|---|---|
| 218,000 for 45 s, then 152,000 (longer queue) | 9,313 dead of 15 million. Shedding stopped 4 s after the beam fell, and returned for moments as other machines slowed |
| Limping farm at 170,000 (longer queue) | Nothing was dead for 50 s. Then a readout machine slowed, the dispatcher's host was paused, and 497,394 were dead |
| Limping farm at 125,000 | No dead time; residence 209, 770 and 1,354 ms. A readout machine was held up for a second, and 0.7% of the beam was shed |
| `third-of-farm.yaml` at 170,000 (longer queue) | 417,818 dead: 15,412 before the kill, 276,000 in the 17 s after it, none in the last 13 s without those nodes, and the rest after their return |
| The same at 125,000, with only 16 farm nodes left, and the dispatcher's host among the dead | 551,868 dead, at the top level throughout |
| Three workers, rising to 400,000 | Clean at 200,000, with slices three times as large that took 380 ms. Dead time from 240,000 |

In most of these fills the report named the farm, which was a fifth busy. Its load was projected from prescaled slices to whole ones, and came out above the readout's. A projection now never outranks the resource that holds the beam up.

## On 130 one-core machines

Sixty readouts, 58 farm nodes, 9 stores and 3 control nodes ran for a minute, with farm nodes and control's leader killed. Bare sockets carried 56,700 events/s, and a rising beam was first shed at about 52,000. Each row is one run.

| Events/s | Program | Dead | Built in two steps | Spilled | Fetched again |
|---|---|---|---|---|---|
| 47,000 | The model | 0 | 8% | 3,401 | 33,611 |
| 57,000 | The model | 0 | 27%, at levels 0 to 2 for 98% of the time | 1,076 | 36,572 |
| 57,000 | `6bf5b62` | 217,033 | 53%, between levels 0 and 11 | 544,652 | 163,667 |
| 78,000 | The model | 2,395,577 | 34% | 293,970 | 30,153 |
| 78,000 | `6bf5b62` | 1,961,363, and 44,898 incomplete | 41% | 753,136 | 116,604 |

The rising beam had no dead time up to 85,000. In the two fills at 78,000 the host took 48% and 40% of one calorimeter readout's core, which no level relieves. On an earlier cluster, with 59,300 for bare sockets, the model shed nothing at 45,000
and had no dead time at 54,000, 58,000 or 62,000, though up to 2,364 events were incomplete. `6bf5b62` lost 619,086 there at 54,000.

## What is still wrong

[The next entry](hidden-waits.md) explains and mends the collapse at 78,000. These remain:

- Where a readout stands still for 300 ms of every 340, two steps double the wait. On eight cores that fill failed five times of six, and so did `6bf5b62` with its cap on fetching removed.
  On 32 idle cores it passed three of three, and `6bf5b62` none, with 26,169 to 44,330 events spilled.
- On one crowded machine, a pair of fills with and without a slow spill passed twice of three. In the third the spill was held throughout, and the two lost 46,603 and 27,372.

## Size

| The dispatcher | `6bf5b62` | Now |
|---|---|---|
| Feedback loops | 14 | 11: capacity, prices, slice size, builders' weights, trials, silence, copies, work in flight, the ladder, the buffer, giving up |
| Named constants | 51 | 54 |
| Lines | 1,587 | 2,348 |

The aim was a third of the constants, and we missed it. Two prescale controllers and the congestion cap became one calculation, but measuring each resource and naming the bottleneck is new code, and real machines kept asking for one more condition.
