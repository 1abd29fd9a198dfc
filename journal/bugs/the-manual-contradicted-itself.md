# The manual contradicted itself

**Found by** the reader who listed the promises of `52283076`, who found 21 contradictions and three promises that had gone. A new user found nine sentences that misled.

**Cause.** An exception had been written only on the page of its own part, or a page had outlived a change. The shortening of the manual and the fixes since had settled about half.

**Fix.** No case needed a change of the code, since each exception that remained is [a limit or a choice](../checks/limits-and-excuses.md). The stronger sentence now names its exception.

| Subject | What the manual now says |
|---|---|
| A complete block, a decision and a payload never change | That holds within the promised faults. A loss in two racks can undo them, and a block can gain flags |
| A command never acts in the past | It can after a step back of the clocks and a reboot of every machine |
| Dead time was never judged, and nothing of it survives | It has no decision, and a late result can fill it |
| The end of fetching last | It takes 5 s, or about 10 s if the network's delay has grown, on both pages |
| A revision | It also rises when an archive is made again |
| The recovery's hold | It follows losses in two racks, of which one kind is a promised fault |
| `run_lost` | Readers give what is left of a run that is partly lost |
| The C header's marks | It follows the same rule as the Go library |
| `short-farm.yaml`, and fetching last through pauses | The two promises are back |
| `menu check`, the tour's `menu try`, the cost of a histogram, repeated collisions and `--also-menus` | Each states the condition that the user had met |

`run start` had stopped repeating a line while it waits, but the known issues still listed that. By reading, `run stop` printed the same refusal every 15 s while stores were away. It now gives each reason once, in the same way (`TestAStopThatWaitsDoesNotRepeatItsReason`).

**Test.** No test compares prose. **Cost.** None.
