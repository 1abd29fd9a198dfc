# A check of the live histograms

The histograms were used from their manual page, on real processes, for about 20 minutes of sites' running time on four cores.

## What held

- **No decision changed.** A C release had algorithms that only histograms used, which hung, crashed, gave up, or made 2 million rows. Four runs of 550,000 events in all had exactly the decisions that Python computed, under one version, with none in `debug`. One of those runs had 20 kills of leaders and farm nodes, each followed by an edit of the histograms. Its histograms lost 2% of the events with the dead nodes.
- **No release was delayed.** At nearly twice the load that the farm could bear, the worst residence was 1,166 ms with 200 histograms and 1,159 ms with none. Both fills failed their limit of 1 s. An earlier fill with histograms had 1,813 ms, while tests shared its cores. Two fills with a full buffer and kills passed.
- **Edits** took effect under beam, with a line off, on a backlog, and after `stage2 move`. Of 54 texts with mistakes or odd numbers, none crashed the parser, and two were wrongly accepted.
- **A site of `e605018`** refused histograms until its upgrade was finished, and took an old control node back. A Go release with a plot, which the old program had stored, then filled its histogram and replayed.
- **Exports** of 200 histograms were the same in uproot as in the JSON, which `hist` read. NaN and infinities went where the manual says.

## What was found

| Find | Outcome |
|---|---|
| While a backlog drained, a histogram aside saw 74 of its line's 418 events. Nothing said so, and a rate from it was wrong by that factor | Each histogram now counts its `eligible` events |
| An algorithm that crashed aside took the event from every histogram there. A sound one had an empty bin, and a fortieth of its usual events. The log was silent, though the manual pointed to it | The event is tried again without that algorithm, which alone rests. The log names one failure a minute |
| An algorithm that needed over 100 ms aside never filled its histogram | It gets its release's time |
| A map of 480 boards was drawn 160 pixels wide, so a dead board might not show | Each bin has a pixel |
| Bins too narrow for a float made the export to ROOT panic | They are refused |
| `recover` takes a version back to the histograms of its first text, which is often none | Not changed. The manual now says so |
| Twelve maps of 480 by 64 hold the page up for 0.4 s at each refresh, on crowded cores | Not changed |

## The cost

The manual led with 2%, which needs both a scenario that was changed to one event in 1,000 aside and the workers' start left out. It now gives all four figures.
A new profile, with one event in 100 aside, had 0.61 s of the nodes' 18.4 s in this code, which is 3.3% without the side workers. Finding bins took 0.23 s, adding them 0.12 s, copying events 0.11 s and handing them to the worker 0.12 s. No part is large enough for a simple gain, so the target of 3% is still missed at that sample.

## Tests that were changed

The histograms' author weakened no test. The survey of formats covers one more encoder, and the pinned bytes of counts followed a change to an unreleased format.

This check changed those bytes again, for `eligible`. `TestFillingKeepsWithinItsBudgets` wanted no counts from a stage beyond its budget, and now wants no entries and an exact number of eligible events. The judge's rig rests for less time after a failure, so that the next event is not skipped. `TestARunningSiteIsUpgraded` now checks the refusal at site version 2.
