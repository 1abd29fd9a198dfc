# From 25 machines to 1,000

The aim was 200,000 events/s from 480 separate sources for three minutes, with nodes dying and residence under 1 s, and then
400,000. The figures that stand are in [docs/performance.md](../docs/performance.md). This is what broke on the way:
first in an attempt that missed, and then in [one that passed](#the-second-attempt).

The machines were one-core virtual machines with a tunnelled network. Their speeds differed by up to a factor of 2.
**The host's share of the network is most of the cost.** At 75,000 events/s on 129 machines our processes used about 16% of a core,
and the machines, measured from outside, 83%.

## Steps

| Machines | Readouts | Events/s | Result | What it showed |
|---|---|---|---|---|
| 26 | 8 | 5,000 | Passed, 178 ms | Nothing broke. A power cut to everything gave 4 s of dead time and a clean audit. |
| 129 | 480, on 60 machines | 25,000 | Passed, 853 ms | A slice takes 230 ms, so a twin at three times that came too late. It now starts at twice. |
| 129 | 60 | ramp | Broke near 90,000 | The readouts with a hot board sent 235 MB/s by then. |
| 129 | 60 | 75,000 | Failed, 1,232 ms | All of it in the first 7 s, with a 3 s ramp. We suspect memory that the host had not yet backed. Later runs ramp over 15 s. |
| 128 | 60 | 70,000 | Passed, 848 ms | |
| 129 | 480 | 25,000 | Passed, 920 ms | The rehearsal, with a store destroyed and the leader's power cut. |
| 500 | 480, on 240 machines | 100,000 | Passed, 813 ms | |
| 500 | 192 | 240,000 | Collapsed: 77% dead time | Three readout machines of 192 were at 100%, and the median at 43%. |
| 500 | 264 | 200,000 | Never started | Two machines' tunnels were broken, and a run waits for all. Later runs pass `--partial-after`. |
| 1,000 | 480 | 200,000 | Collapsed after 25 s | One readout machine lost 35% of its time to its host, and took in a third of its events. |
| 996 | 480 | 200,000 | **Three minutes, no dead time; 1,191 ms and 781 spilled** | The readouts were the faster half of the machines, by their CPU time in the run before. |
| 500 | 264 | 200,000 | Collapsed after 20 s | 80 MB/s from each one-core readout. The cause was not looked into. |
| 25 | 11 | 14,000, then 17,000 | Passed, 374 ms; then spilled | From here on with the changes of `speed.md`. |
| 129 | 480 | 25,000 | Passed, 819 ms | Those changes cost 480 readouts nothing. |

## The slowest readout sets the pace

A slow builder only gets less work. A slow readout holds up every event, and with 480 of them one is likely. Its overload then
feeds itself: at 1.1 s it starts to spill, which costs the processor that it lacked. No farm-side design helps, since the data is
only there. A site needs readout machines with room to spare, and should put its doubtful machines in the farm.

Two things did help. Builders used to drop their link to a readout that owed an answer for 1 s, which threw away its work just when
it could least afford that (`builder-assignment.md`). And boards were shared out so that the busiest readout carried least, which
packed every other readout up to the load of a hot board; now a hot board goes alone and the rest are spread evenly.

Grouping boards was expected to raise the rate, by making messages larger. On one-core readouts it also doubles the bytes, and at
500 machines that lost. 400,000 events/s was not attempted then, since 200,000 on half the machines had failed.

## Why 1,191 ms

The median residence was 270 ms and the 99th percentile 541. The worst rose in steps: 1,023 ms at about 30 s, 1,057 ms while stage
two drained its backlog, and 1,191 ms when a tenth of the farm was killed. We did not trace single slices. The arithmetic is that a
first attempt which dies late has used up to 500 ms, silence takes 284 ms to notice, and the second attempt takes another 250 to 500.
Of the 781 events spilled, 482 were parked unjudged by builders and the rest written by readouts.

A trace later showed that arithmetic to be only part of it ([the-tail.md](the-tail.md)). Our guesses at the time:

- Give a slice that is already 400 ms old to two builders at once, so that the second attempt is the quicker of two.
- Halve the slices. That doubles the readouts' packets, and they are the scarce resource.
- Shorten the patience, which costs notes to the dispatcher.

The first slices of a run took up to 760 ms, at a twentieth of the rate. Links are opened before the beam but carry no full-size
message until it starts, so warming them is worth trying too.

## Starting up

Opening 225,000 connections at once broke the tunnels of a few machines, in both starts at full size. For a farm node that
costs nothing. For a readout it holds the run until the machine is replaced, after which the same command joined it in under 10 s.

## The second attempt

These runs have the changes of [the-tail.md](the-tail.md), and clocks set from one machine. Clusters of 1,000, 760 and 670 machines could not be had, and one of 660 could.
That leaves 144 for the farm, where the first attempt had 465. One core builds 230 to 270 MB/s at most, so 120 of them got two.
It also doubled their slices, which nearly halves each readout's messages, to 480 a second. **So the pass is not the code's alone**, and we have no run that tells the two apart.

| Machines | Readouts | Events/s | For | Result | What it showed |
|---|---|---|---|---|---|
| 30 | 14 | 22,000 | 30 s | Passed, 278 ms | |
| 30 | 14 | 25,000 | 30 s | Passed twice, 847 and 315 ms | On two clusters. Builders were 84 to 90% busy and readouts about 40%: receiving costs twice what sending does |
| 30 | 14 | 27,000; 28,000 | 30 s | 1,152 ms; dead time | Builders at 100% |
| 262 | 480, on 121 machines | 50,000 | 180 s | 1,100 ms | Only in the first 3 s, on links that had carried nothing yet |
| 262 | 480, on 121 machines | 100,000 | | Collapsed | Slow machines with four readouts each |
| 262 | 120 | ramp; 190,000 | | Held to 225,000; collapsed | On two clusters. The second had one slow readout machine |
| 660 | 480 | 200,000 | 30 s | Passed, 918 ms | The worst came at 2.4 s again, at a fifth of the rate. Exercising the links has not cured that |
| 660 | 480 | 200,000 | 180 s | **Passed, 889 ms** | The worst slice, at 49 s, needed four attempts. The mass kill, the store and the leader did not show in the worst residence |
| 500 | 192 | 350,000 | 30 s | Passed, 994 ms | A third of all slices waited over 100 ms for one readout, which was 99% busy. The median was 53% |
| 659 | 264 | 470,000 | 30 s | 57% dead time | Six one-core readouts at 100%, with a median of 54% |
| 659 | 168, most on two cores | 470,000 | 30 s | 2.1% dead time | 492 ms for the first 15 s at full rate. Then one machine went from 63% to 97% at the same load |
| 659 | The same, with 12 machines swapped out | 400,000 | 30 s | Passed, 974 ms | 458 ms but for the beam's last slice, which could get no twin. Fixed |
| 659 | The same | 450,000 | 70 s | **Passed, 440 ms** | |
| 500 | 192, with 15 slow machines kept off | 360,000 | 70 s | 54% dead time | Other machines were the slowest now |
| 500 | The same | 300,000 | 70 s | 1,160 ms, 120 spilled | We expected an easy pass, and did not keep the trace |
| 130 | 60 | 92,000; 85,000 | 70 s | 1,515 ms; passed, 436 ms | One readout's machine was slow for 6 s. The site recovered in 5 s more |
| 130 | 60, with 5 machines swapped out | 97,000 | 70 s | Passed, 833 ms | 95% of the long waits were for one readout, which had been unremarkable before |
| 30 | 14 | 25,000 | 70 s | 67% dead time; 5.7% with another machine for the dispatcher | We suspected the last fixes. The commit before them lost 36% and 18%, so it was this cluster's machines |
| 30 | The same | 22,000 | 70 s | Passed, 440 ms | Against this rate, every larger size is over 90% of linear by machines. The manual takes the stricter 25,000 |
| 30 | 480, on 14 machines | 4,000 | 70 s | Passed, 760 ms | At `7136c83`, with 480 readouts starting blank |

**Choosing machines helps little.** We thought that a machine was fast or slow. It is slow for a while, presumably when its host is busy, and each
run had a new slowest readout. What helped was room: at 470,000 events/s, second cores for the readouts did more than 96 more readouts.
The same two-core machines were worth less in the farm, whose slow members cost nothing.

**Overload is steep.** In the worst run on 500 machines the farm went on building about 340,000 events a second, and only 46% of the beam was decided.
A fragment lost at any one readout makes its event dead time, and the rest of it is still fetched. We believe that each readout overflows at
slightly different IDs, so that the losses add up; we did not compare them. Making all readouts lose the same events would not raise the highest passing rate,
but would bring the loss near the shortfall. It has not been tried, nor have larger slices while a readout lags.
