# A successor's backlog slowed its oldest slices

**Found** in traces of `fan-in-faults.yaml` near its top rate, where the hung dispatcher sets the worst residence.

**Causes.** A successor gives out its first slice about 180 ms late, of which 150 are the sentinels' silence. Two things then added to that.

- On one busy machine it gave out its whole backlog at once. The oldest slices shared the cores and the disk with all the others. At 145,000 events/s their fetches took 150 to 240 ms in place of 85, and their writes 260 to 440 in place of 100.
- Their releases waited to ride on the next grants, which can be a whole mark away.

The traces overstate the wait for a builder by up to a mark, since a successor dates its backlog by few marks. Slices that were logged as 380 ms old were 290 ms old.

**Fix.** A successor keeps its pace of 1.5 times the beam there too. [The pace had been dropped](../riding-through-faults.md) with the general window, which stays out. While it catches up, it also calls the readouts as soon as it has released old events, at most three times in `Timing.Gather`.

These are the model's worst residences in ms with 480 readouts, as the mean and the highest of six seeds. With no fault they are about 390.

| Switched on | At 85% of the top rate | At 95% |
|---|---|---|
| Nothing | 522; 538 | 654; 747 |
| Prompt releases | 496; 514 | 620; 752 |
| The pace | 528; 611 | 548; 611 |
| **Both** | 499; 564 | 519; 612 |
| A pace of 1.2, not kept | 533; 597 | 615; 952 |
| The host's own builder ranks lower, not kept | 522; 538 | 654; 747 |

On real processes, 480 readouts took 66,000 events/s on 16 cores through three hangs. The worst residence was 640 ms without the two changes and 497 with them, in one fill each. Two more pairs met a crowded machine and show nothing: they had 4,104 and 7,101 ms without, and 3,696 and 1,673 with. One fill with the changes built no slice at all, and its output was lost.

A shorter silence was not tried.

**Test.** `TestTheDispatcherFails/hung_at_95%_of_the_top_rate` in `internal/harness/sitemodel`.

**Cost.** Up to 30 more calls a second to each readout, for 2 s at most after a change of dispatcher.
