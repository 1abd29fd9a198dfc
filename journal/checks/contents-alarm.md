# A check of the alarm for changed contents

The alarm was tried on real processes for about 14 minutes of sites' running time. One site had the synthetic detector with 480 boards, busy trains, and kills of leaders and farm nodes. The other had a driver in C with 40 boards, whose sizes, gains and luminosity could be changed under beam.

## What held

- Steps in the luminosity to 0.5, 2, 0.05 and 1 raised nothing, though the boards followed it unequally. Nor did a silent board, a change of menu, or the kills.
- A halved gain was named after 12 to 15 s, or 24 s if the leader was killed meanwhile. That held through a change of menu, and in a new fill at twice the luminosity.
- A halved size was named after 13 s. Boards whose sizes varied by factors of 1.35, 1.8 and 2.7 between events were named after 24, 104 and 104 s, by their sizes or their entries.

## What was found

| Find | Outcome |
|---|---|
| After a change of leader, the alarm gave block 40 for a gain that was halved in block 30. The runbook would have left ten bad blocks in results | A change that shows from a leader's first window on is dated to the run's start |
| A second histogram that changed took over the first one's acknowledgement, and would have become usual unseen. This was found by reading | Any new finding needs a new acknowledgement |
| A C release with its own `clusters` had its payloads read as the synthetic detector's hits | The columns must agree too |
| With a row for each hit and an exponential spectrum, a halved gain was not named in 125 s. With one mean for each board, it was in 12 s | The manual now asks for the mean |
| Acknowledging a fault makes it usual, and the alarm did not say so. An acknowledged gain came back in the next run, and the manual denied that | Both now say so |
| Six boards of 40 followed the luminosity, and were named when it fell to 0.4 | Open, in the known issues |
| A size that was halved between fills, while the luminosity doubled, was not named | Open, in the known issues |

## Tests that were changed

The alarm's author weakened no test. The test that random scenarios use every step now excuses `scale_board`, which is new and tests no promise. This check changed none.
