# Why slices were late at 480 readouts

## The problem

On 996 machines at 200,000 events/s the median residence was 270 ms and the worst 1,191, and 781 events were spilled
([many-machines.md](many-machines.md)). We had explained that by arithmetic: a slow first attempt, the patience, and a slow second attempt.
Nobody had looked at a slice. So the first change was a trace: one line for each attempt, with its stages' times and its slowest readout.

Most trials used scale models, which keep one machine's load as it is at full size. On 30 machines, 480 readouts share 14 and the rate is 5,400;
on 262 they share 121 and it is 50,000. Either way a machine answers about 850 grants a second. Each figure is one run, of 30 to 195 s.

## What the trace showed

**The clocks.** Every slice, even the quickest, had waited 54 ms or more for some readout. We first blamed the model, since one window's grants
all went to two machines. Interleaving the readouts changed nothing. The dispatcher's machine was 23 to 60 ms ahead of all the others, so
every slice was granted before its events existed, and its window stood still. With the clocks set, the median fetch fell from 138 to 99 ms.
That needed no code. We considered having readouts take beam time from the dispatcher, and left it to NTP. The manual now names the symptom.

**TCP cut each piece in two.** It sends no packet larger than half of the peer's largest window. A link that carries 49 KB twice a second never
grew its window past about 100 KB. `SO_RCVBUF` is cut to the machine's limit and stops the buffer from growing, so links raise `SO_RCVLOWAT` for
a moment instead, which enlarges the buffer and locks nothing.

| 30 machines, 573 slices | Packets into one builder | Out of one readout machine | Segments sent again | Readouts' CPU, s |
|---|---|---|---|---|
| Before | 56,247 | 66,706 | 8,030 | 172 |
| A first window of 1 MiB | 40,087 | 52,682 | 703 | 172 |
| And one thread, not two, on a one-core machine | 39,833 | 52,537 | 705 | 149 |

A first window of 192 KiB did as well as 1 MiB. The shallow-port test was expected to suffer from the larger one. It gained: 92.6–93.6% of the link against
83.5–87.6%, in three alternating runs on a slow machine. That compares all the changes here together.

**Single links stall.** On 262 machines 1% of slices waited over 150 ms for one readout of the 480, and often for just 211 ms, which looks like TCP's
least timeout. But on the readout that we looked at, 555 of 557 retransmissions were needless: nothing had been lost on our connections.
The stall is in the tunnel beneath them. It comes in spells, so a retry often meets one too.

| Option | Result |
|---|---|
| `TCP_RTO_MIN_US` of 40 ms, to prod the tunnel | Stalls of 320 ms remained, and 50,442 segments were sent again against 15,231. Worst residence 464 against 533 ms, which one run cannot tell apart. Not kept |
| UDP, which would also save the acknowledgement | Not built. It saves one small packet of three, about a sixth of the cost, and goes through the same tunnel |
| Give each old slice to two builders | Not built. It doubles the retries' messages, and the next option was enough |
| **Replace a stalled retry in half the time** | Kept. Attempts start at about 0, 270, 410 and 550 ms, where they started at 0, 270, 530 and 790 |

Two small faults showed beside it. A note that caught a slice in its 6 ms of stage one restarted that slice's clock. And halving
241 events gave 120, 120 and 1, where the last costs 480 messages like any other.

**The first seconds.** The only slice over 1 s in that run came at 2.6 s, at a fifth of the rate. For a second, stalls of 200 to 900 ms hit half of all slices,
each on a builder's first use of its links. Later fills on the same machines had no such spell. Builders now ask each readout for a piece of padding
before they offer credit. On 262 fresh machines the slowest slice of the first 5 s then took 762 ms, at twice the rate, against 1,091. That is weak evidence.

## Who gets a slice

| Policy | Result |
|---|---|
| Turns, among builders with equal credit | The slowest machine gets a full share. On 30 machines the builders' median times were 100 to 184 ms |
| The quickest first, with 5 s of rest for each 100 ms of pace (`d4c51bf`) | 101 to 143 ms there. But on 262 machines with grouped boards the median slice took 106 ms against 96, and 96,230 segments were sent again against 23,946 |
| **Turns, and rest only past 1.5 times the typical pace; retries to the quickest** | Kept |

We first blamed the larger TCP window for that loss. It was the policy: a machine that is never idle is throttled by its host.

| 30 machines, 14 readouts, 18,000 events/s | Builders' time lost to the host | Segments sent again | Fetch: 90%, 99% | Worst residence |
|---|---|---|---|---|
| Turns, and the old window | 1.0% | 555 | 44, 90 ms | 303 ms |
| The quickest first | 6.0% | 2,576 | 55, 77 ms | 227 ms |
| Rest only for the slow | 1.3% | 561 | 46, 79 ms | 255 ms |

**What we got wrong.** A builder whose stage one is broken fails at once, so it stayed the quickest and was given the same slice until it spilled:
1,136 ms on the dispatcher's test bench, against 28 before. A review found that. Passing it over among equals was not enough, as a second review showed,
since it alone has credit when the others are busy. It now sits out for the patience after each drop, and costs 5 ms more than a dead builder.
A third review had three such builders pass a slice among themselves, each back from its rest and still the quickest: 1,162 ms. A drop now also counts
as an attempt of 500 ms, and the wait stays under 300.

**The beam's last slice.** A slice got a twin only when a later one had overtaken it, and the last has none. On 659 machines one stalled link made
that slice take 896 ms, where no other in the run took 500. If nothing later was given out and nothing is due, one twin now serves as the test.
Twinning every stalled slice then would be simpler, but if the stores are what they all wait for it spends the whole retry budget.

## Parking unjudged

Of the 781 events spilled on 996 machines, 482 were parked by builders: two slices. Stage one needs 6 ms for a slice and had 150. We believe that those builders were
stopped in the middle of it, and woke past the deadline; 36 pauses would catch about one slice there. That run had no trace, so this is inference.
A builder now gives stage one its time again if the deadline passed while it slept. It also waits at least twice as long as the fetch took, because parking
writes all 28 MB twice, and on a small machine that is slower than judging.

## A readout that falls behind

It answered "not yet" at once, and each builder asked again 20 ms later. By arithmetic, a readout 100 ms behind got 4,000 more grants a second, which
would explain why one starved machine took in only a third of its events. It now keeps a grant waiting for 250 ms. **We could not show a gain.**
With a readout paused for 400 ms and another slowed to a third, on 262 machines, the worst residence was 780 ms against 833.
Neither fault leaves a readout short of processor while it runs, which is the case that the change is for.

## The result

At full size the median residence fell from 270 to 209 ms and the worst from 1,191 to 889, with nothing spilled. The farm's machines differed too
([many-machines.md](many-machines.md#the-second-attempt)). On one 32-core machine, in three alternating runs against `f41365d`, little changed:

| Worst residence, ms | Before | After (`14c9d04`) |
|---|---|---|
| `stragglers.yaml` | 703, 681, 788 | 574, 578, 614 |
| `reference.yaml` at 70,000 events/s | 372, 357, 187 | 548, 247, 302 |
| `building.yaml` at 125,000, the edge of that machine | 3,640 with dead time, 1,101, 693 | 1,440 with spill, 978, 943 |
| Its CPU-s/GB | 1.80, 1.83, 1.80 | 1.82, 1.82, 1.83 |

## What is left

Past a readout's capacity the rate falls, by a quarter to a half, instead of staying there. Every builder fills its three slots, so a slice takes 600 ms or more.
The dispatcher gives out the oldest events still in memory, at 1.1 s, and they are spilled before they are fetched. So the readout that lacks
processor writes and reads back everything. The cure is probably to bound the slices under way, and to leave to the spill what cannot be built before it. It was not tried.
