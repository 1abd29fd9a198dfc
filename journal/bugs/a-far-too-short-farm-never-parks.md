# A farm that was far too short never parked

With a beam of seven times what the farm judges, 60% of it became dead time beside an empty buffer. 6bf5b62 parks those events.

**Found by** the tester of the core, with `faults/found/core/short_farm_never_parks.py` (in commit `f2fe9f4`). On the scheduler's rig, the death of seven of eight busy builders did the same, and so did a takeover at the top level.

**Cause.** Parking an event is priced at three times fetching it. Fetching was taken to be at least 5% of a builder's time, where it was 0.4%, and only slices that are built whole and judged could show it.
So parking seemed to carry at most 6.7 times what the farm judges. The top level with its busy events parked seemed to carry more, by a guess that is not corrected on that step.
The error lowered the farm's measured limit, and with it the figure for parking.

**Fix.** Every step now shows the most that fetching can cost: its whole time, waits included, against the rest of the builder's time. `fetchShare` is held to that.
So parking is compared with the step in use by what that step takes, whatever was guessed of it.

**Tests.** `farshort_test.go` in `internal/dispatch`; all five cases were seen to fail. The script holds in 4 runs of 4, and its control in 1 of 1.

**Measured on the rig.** A sweep had 3,840 sites that were 2 to 20 times short, with different menus, farms, fills of the buffer and ways of becoming short. By the rig's own costs, some step carries the beam with a tenth to spare in 2,520 of them.

| Of those 2,520 | Before | Now |
|---|---|---|
| Have dead time in the first 8 s | 493 | 257 |
| Have some in the next 12 s | 324 | 55 |
| Seconds of beam lost in all | 3,770 | 325 |

**Cost.** Ten sites that lost under 0.2 s now lose up to 1.3 s in 20 s. They try parking where the top level carries more.

**Still open.** `TestAFarmThatIsTenTimesShortParksThoughItsSlicesAreQuick` is expected to fail. Where a slice is judged in tens of milliseconds, the round trips of two steps hide how cheap fetching is.
A farm that is just past what the top level carries then stays there. With the buffer over half full, the last step waits for a long backlog, and a farm that is 10 to 20 times short can lose a little each time.

| Also tried | Result |
|---|---|
| Learning what a level saves while busy events are parked | Alone, it left most of the early losses. With the fix it gained 1.5%, and eight times as many sites got worse: they stayed on parking, which judges a part of each slice and so costs more than its price |
| Stage one's whole time in the bound | That includes its queue, so parking looked too cheap, and 230 of 3,072 sites got worse |
| Measuring the price of parking against judging | One dear measurement kept the step closed for good |
| Correcting for the part that parking judges | No gain on top of the fix |
