# From 25 machines to 1,000

The aim was 200,000 events/s from 480 separate sources for three minutes, with nodes dying and residence under 1 s, and then
400,000. The figures that stand are in [docs/performance.md](../docs/performance.md). This is what broke on the way.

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
500 machines that lost. 400,000 events/s was not attempted, since 200,000 on half the machines had failed.

## Why 1,191 ms

The median residence was 270 ms and the 99th percentile 541. The worst rose in steps: 1,023 ms at about 30 s, 1,057 ms while stage
two drained its backlog, and 1,191 ms when a tenth of the farm was killed. We did not trace single slices. The arithmetic is that a
first attempt which dies late has used up to 500 ms, silence takes 284 ms to notice, and the second attempt takes another 250 to 500.
Of the 781 events spilled, 482 were parked unjudged by builders and the rest written by readouts.

Not tried, for want of machine time:

- Give a slice that is already 400 ms old to two builders at once, so that the second attempt is the quicker of two.
- Halve the slices. That doubles the readouts' packets, and they are the scarce resource.
- Shorten the patience, which costs notes to the dispatcher.

The first slices of a run took up to 760 ms, at a twentieth of the rate. Links are opened before the beam but carry no full-size
message until it starts, so warming them is worth trying too.

## Starting up

Opening 225,000 connections at once broke the tunnels of a few machines, in both starts at full size. For a farm node that
costs nothing. For a readout it holds the run until the machine is replaced, after which the same command joined it in under 10 s.
