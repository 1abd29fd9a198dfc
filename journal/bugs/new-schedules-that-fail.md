# Eight of 20,000 new schedules fail (open)

**Found by** `TestSchedules`, with the 20,000 seeds from 880,000,000 on, at `6ef75f44`. All eight fail in the same way at `8f5d53b6`. None has been shown on real processes, and no fix was tried. The readings below are one model's, so the checker has been given no excuse for them.

| Seed | The rule that it breaks | Reading |
|---|---|---|
| 880016479 | An event stays dead time although its result is back | Probably a bug. After a loss in two racks, a returned segment was kept aside, and did not count for its reopened block |
| 880014156 | The feed dropped a fragment of an unmasked board | Probably a bug. It was the first event of an unmask, given while a readout was cut off |
| 880015560 | A mask flips back | Not traced. Readouts were replaced, absent and cut off through eleven changes of mask and menu |
| 880009345 | A command costs events | Not traced. At least six were lost with the commands, and at most five without |
| 880000812, 880007933 | Events end as dead time although a better verdict was released | Probably the checker's gap. The readouts were wiped while they had the only copy of a backlog that a start had left |
| 880004855 | A block has the wrong IDs | A stop came late to one readout, whose counter stood still, so no readout had the last block's true IDs. It was listed as empty |
| 880001658 | A closed block has changed | Probably the checker's gap. After `--lose-data`, a damaged block gained only the note of what the recovery may have lost |

**Test.** `TestOpenBugSomeSchedulesBeyondThoseOfCIFail`. `go test ./internal/harness/sim -run TestSeed -v -seed N` prints a seed's story.
