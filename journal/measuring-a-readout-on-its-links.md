# Measuring a slow readout on the builders' links

## The problem

A tester cut one readout's port to 45% of its need, on a site with no spill, and paused the dispatcher every 4 s. A third of the events came out incomplete, in the protected streams too. We reproduced that at once: 9,493 of 32,000 events lacked the slow readout's board. Without the pauses, fetching that readout last kept lapsing into prescales, and two trials lost 11% and 38% of one stream.

Both faults had one cause. The dispatcher knew a readout only through the results of whole slices, and through the readout's answers to its calls. A full port spoils both.

- The answers queue behind the fragments, so the readout seems silent. The dispatcher spared a silent readout only while a quarter of the beam was getting through. A new dispatcher has no results yet, so it gave the readout up.
- A port shares itself among its connections, so slices end in bursts. In one trace the results put a port that carried 0.45 of the beam at anything from 0.33 to 1.08. After a takeover, the new dispatcher had no figure at all for 3.6 s. It gave the port over a second of beam in whole slices, and 14,345 events were dead.

## The design

Each builder's report now lists the readouts that have kept it waiting for over 40 ms, with the bytes that each has sent meanwhile (`fetch/laggards.go`). The bytes are counted as they arrive, and those of cancelled slices count too. In the same trace, that figure was 0.46 within 0.2 s of the cut. The dispatcher uses it in three ways (`dispatch/laggards.go`).

1. **A silent readout is given up only on evidence against it.** Builders must be unable to reach it, or must be waiting for it in vain. The same rule covers a dispatcher whose own port is the slow one, and a readout that is cut off from the dispatcher alone while the stores are holding the site up.
2. **The figure is the readout's limit**, even before any slice has ended.
3. **Fetching last is no longer a step that the ladder can step past.** It is a property of the lowest step. It begins when a measured readout is too slow and an event has waited 0.4 s, and it ends when a probe passes. Prescales then need the same evidence as on any other site. That replaced the three special cases with which [the first design](fetching-a-slow-readout-last.md#one-good-run-proved-too-little) kept the step on trial.

## What each change gave

Each row adds to the one above it, and is one run of the tester's case: 24 readouts of one board, 32,000 events, and four pauses of the dispatcher. The machine was crowded. We did not switch the changes off one at a time on real processes.

| Version | Port | Incomplete | Dead | Worst residence, ms |
|---|---|---|---|---|
| Before | 45% | 9,493 | 0 | 5,247 |
| A silent readout is spared while it sends (three runs) | 45% | 6,908; 0; 0 | 5,698; 0; 14,345 | 7,917; 2,477; 11,174 |
| The links set the limit, and fetching last persists | 45% | 0 | 6,271 | 7,044 |
| Slices for a slow port are small, a successor inherits the step's price, and it may climb before its first result | 45% | 0 | 0 | 1,393 |
| The same | 33% | 0 | 0 | 3,172 |
| A successor's first slices are small too, and the farm is not blamed while one readout stands out | 33% | 0 | 0 | 2,426 |

So sparing the readout alone only turned incomplete events into dead ones. The first of those three runs still gave the readout up once dead time had lasted for 2 s. That now happens only to a readout that sends under a quarter of the beam.

## Wrong guesses

- We took it for granted that fetching last would carry this case easily. But with only 24 boards, 40% of the events need the slow one. At 45% the step barely suffices, and at 33% prescales are really needed. That made it a good test of taking over under prescales.
- A readout that only answers late sends whatever it is asked for, and we took that for its capacity. The dispatcher then asked for less, which confirmed the figure. Nine runs of the scheduler's tests failed. A lag that begins with a pause now gives no figure.
- On a farm that limps, each builder waits for some readout by chance, and a healthy readout was fetched last. A readout now stands out only while few reports name many laggards.
- We first required the laggards to be at most a quarter of the readouts, which left out sites of two or three.
