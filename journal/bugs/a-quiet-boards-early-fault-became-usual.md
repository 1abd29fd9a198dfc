# A quiet board's early fault became usual (Z4)

**Found by** [the trial of the alarm](../contents-alarm.md#faults-that-were-learnt-as-usual), and listed as a known issue. A board with a few hits a second had its gain halved in second 41, and was never named.

**Cause.** The longer windows are compared with a board's first counts, which took 200 entries. Over half of those were already faulty. Fewer would not have done either, since 80 sound entries cannot show with five standard deviations that *over a quarter* have moved, even if half have.

**Fix.** The first counts take 100 entries. If 40% of the entries seem to have moved from those, it need only be significant that any have.

An inner muon board's gain was halved in second 41, on the synthetic detector with 100 to 480 boards. 2 or 10% of the events were busy, in trains of up to 2 s, and the watch lasted until second 1,100.

| | Seeds | Named within 2 minutes | Later | Not named | Sound boards named |
|---|---|---|---|---|---|
| Before | 24 | 19 | 1 | 4 | 0 |
| After | 23 of those, since one ran out of time | 23 | 0 | 0 | 0 |
| After | 48 new ones | 48 | 0 | 0 | 0 |

**Test.** `TestAFaultIsNamedThoughFewSoundEntriesCameBeforeIt`.

**Cost.** The comparison with the first counts is less wary of a train of busy events among them. That raised no false alarm in the trial, whose luminosity was steady.

**What remains.** A fault that begins before about 80 entries can still become usual. `TestOpenBugAFaultAmongABoardsFirstEntriesBecomesUsual` now has its fault after 40, where it had it after 80. Below the 30 entries that any verdict needs, no rule can tell it from a board that was always so.
