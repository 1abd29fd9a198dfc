# A third record of clients under faults

The checker of [the second record](the-second-record.md) took 22 sites in 20 minutes, on three crowded cores. They had 857,045 events, 343 faults, 1,011 confirmed commands and 9,044 answers to readers. Operators now also flagged boards (299 times) and edited histograms.
Seeds 9101 to 9107 ran `b3a78187`, and 9108 to 9118 ran `e1e00133`. Seeds 9119 and 9122 to 9124 ran `64e76c2d`, as did 9101 once more after its find was fixed.

| Seeds | Faults |
|---|---|
| 9102, 9105, 9122 | A site of `e605018` with a held backlog goes forward and back under beam. In 9105 the old program then drains it. The others go forward again and finish. All that was stored was read and replayed |
| 9103, 9111, 9123 | Power cuts that lose unsynced writes |
| 9104, 9112 | Eight moves to a spare readout |
| 9106, 9111, 9112 | Stepped clocks |
| 9107, 9114 | A short farm, up to early prescales |
| 9108, 9118, 9124 | A stop gives up on the feeders, which return. No dead time was left, and no event was incomplete for that cause |
| 9109, 9110, 9113, 9115, 9117, 9119 | Recoveries, stops, drains, a stuck board, and faults of the farm, stores, readouts and links |

No event was lost without a documented cause, or decided wrongly. Every reading of a flag agreed with the commands, on the site and on tape.
Scale, latency, the ladder's thresholds, summaries, buckets and security were not checked.

## Finds

- **An edit of histograms left no line in the history.** Six sites showed it. It is fixed.
- **A `menu switch` that is refused can still change the histograms**, since the file is stored first (seed 9113). It is [fixed](../live-histograms.md#declarations-travel-apart-from-the-menu).
- **Histograms can be far off under faults.** One of stage two counted twice its events in seed 9117. Tasks were repeated there, which is the likely cause. In seed 9107, a run had no histograms after 3 s, while events were parked unjudged and the dispatcher hung. The manual allows both, but the judge still rejects 9107.

## The judge

It has new rules for flags and histograms, and no longer lets a kept result make up for an incomplete event when feeders return.
The new rules had two mistakes. One compared `lumi` with rows from which the flags had been removed. The other wanted histograms of runs that were taken at site version 2, or had only just begun. Nobody else has checked these corrections.

It caught 16 of 17 errors that were planted in the record of seed 9111. It missed a switch that was taken out of the history, because an edit's line could stand in for it. That line now counts only for a menu that was in force, and the error is caught.

## Second readings

| Change | Verdict |
|---|---|
| A farm that is short by design excuses shedding | **Too loose.** It went by the peak rate, so a farm that was 63% busy would have counted. It now needs a mean load of over 90%, and a buffer that was seen over 40% full, since parking comes first. Seeds 8032, 9003 and 9008 pass that |
| A run may end before its stop, if its tail reaches the stop | Right. The judge now also demands a fault of a readout. Seed 9002 passes that |
| `TestRandomDestroysOneRackAtMost` exempts `scale_board` | As strict. The step is new and destroys nothing, and every earlier step must still be drawn |
| The contents alarm's test halves an outer muon board | **Tuned to pass**, and the manual gave no bound for the inner ones. See below |

A board of each of the 11 layers was halved in each of the test's five detectors. All were named in 12 s, except the inner and middle muon boards of two detectors. Halved in second 41, those four were not named in 1,100 s. Halved in second 300, after the learning, they were named in 33 to 565 s.
The manual now says both. One new test covers the slow case, and another shows the miss, which is a known issue.
