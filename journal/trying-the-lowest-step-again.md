# Trying the lowest step again

## The problem

`reference.yaml` ran at 80% of the roofline, where the machine could carry about 1.03 times the beam. One stall of the disk for a second started the ladder, when the oldest event was 570 ms old. The site then shed events for the remaining 15 s. In six such fills, shedding went on for 6 to 25 s after the disk had recovered.

The dispatcher measures what the site delivers at the present step, and converts that to whole events by the step's price. On one machine, two steps save the builders some work and give it to the readouts, so they save nothing in all. The price says that they save half or more. The dispatcher therefore concluded that whole events would carry half of the beam at best, and never went back to them.

We gave the scheduler's rig a farm for which two steps save nothing. After a stall of 1.1 s it stayed at level 10 or 11 for good, on three seeds of three.

## Options

| Design | Result |
|---|---|
| Learn the price from the throughput at different levels | Not built. The ladder climbs just when capacity falls, so every climb would look like a step that saves nothing. [The same idea failed for parking](what-parking-costs.md#a-limit-of-its-own-for-parking). |
| Go back to whole events for a fixed half second, at growing intervals | The rig's farm was still at levels 1 to 5 afterwards, because each visit to a higher step spoiled the estimate again. And stores that were really short spent only 90% of the beam at two adjacent levels, where the rule asks for 95%. |
| **Go back only when the estimate has fallen well below the last real measurement, and stay until the backlog grows** | The rig's farm stops shedding within 5 s, and the other rules hold. Where the prices are right, the estimate agrees with the measurement, and nothing is tried. |

A try that fails adds 0.125 s to the backlog. There is none if lost builders, a higher rate or a measured readout explains the shortage, so it costs nothing in those cases.

## Waiting longer where there is a spill

That site has a spill. The dispatcher holds it back, because spilling would take processor time from the farm on the same machine. It then behaved as if there were no spill, and [climbed at 0.4 s](reacting-in-time.md). But a held spill is let go before dead time, so such a site can afford the older rule, and now waits until an event is 0.9 s old. By itself, that change lets the rig's site through 2.8 s at 80% of the beam with every event built whole. Before, 0.4 s of beam was built in two steps.
