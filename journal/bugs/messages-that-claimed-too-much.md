# Messages that claimed more than control knew

Trials of stops, outages and overload found six misleading figures and messages. No decision was affected.

| What was shown | What is shown now |
|---|---|
| A farm with no usable node had a load of 10,000%, which was only a bound in the code | "The beam gets none of the farm's time" |
| A load of 644%, where about 460% was right | A load above 100% is called a rough estimate. It cannot be measured, because a farm so short builds no event whole. It is worked out from the menu's declared costs |
| A line that was off had its misses put down to early prescales | A stream with such a line misses every event anyway, so the line gets the blame. A sheet has one bit for each stream, so a line that sees only a sample cannot be told apart |
| The recorded share included events whose other boards were never fetched | It still does, since those events were decided just as whole ones would have been. The fill's record counts them as `partly_built` |
| When a readout took beam past a stop, the alarm `incomplete` blamed those that had stopped on time | The alarm names the tail, and so does `run stop` |
| "Data is being lost" while an outside feeder was away, though it still held its events | "Data is at risk", until a loss is counted. The alarm is critical either way |

A seventh report, of a history entry that put a change after the fill's last event, needed no change: such an entry already ends with "the fill's end, so it never took effect".
