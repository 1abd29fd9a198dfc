# Faults that pass every check

A dead line, a board that sends empty fragments and a farm at 95% all leave every event whole and decided. At `6bf5b62` the page was green through each.
An alarm for them rests on an inference, so the work was in keeping it from being wrong.

## Lines

| Seen | Cause | Change |
|---|---|---|
| One line switched off hid every dead line | Any unexamined event suspended the test for all | Each line is measured against the events that it was shown |
| A line that samples 1 in 200,000 was dead | It was measured against all events | The same |
| A line that died at stage two was never flagged | Only passes were followed | Saved events are followed among the line's passes |
| A mended line was hot for minutes | The gap had become part of its usual rate | A gap that was no chance is left out. The old rate then counts for three passes only, so a line that was tightened on purpose is soon learnt |
| An election cleared the flag | What was usual lived in memory | It is stored every 30 s, and whenever a flag changes |

The first build passed its tests on made-up reports, and a live site at 2 kHz then showed three more errors. A line that had become 100 times hotter was first called dead at stage two, since stage two rightly
rejected the noise. For a second after an unmask the menu was blamed for saving nothing. And under a new leader a dead line seemed never to have passed, because its usual rate was scaled by a rate not yet known.
On that site a dead line was named 1.5 s after the menu changed, one that died at stage two and a hot one within 3 s, and all were ordinary 3 s after the mend.

## Boards

The payload's format is the experiment's, so the test cannot count hits. The mean size would miss a board that sends zeros of the usual length. So each builder compares one event's payloads with those of its last sample,
at most 40 times a second, which is 5 MB/s of reading. A board that used to change and has stopped is found by the same test as a dead line. An emptied tracker board was named in 0.9 s at 500 Hz.

At first each change counted as a chance of its own. But one hit in a quiet board makes two changes, one each way. With 480 boards that are each hit in 1% of events, that named a healthy board
after 2,700 samples. Counting half of the changes names none in 80,000.

A board that has never changed is named only if most boards do change, since in a sparse detector many rightly stay empty. A board that is dead but for a counter in its payload is not found.

## Headroom

Passing the scheduler's estimate straight on was tried first. With the machine's load average near 80, seven of the 51 faults in the crew's table then named an innocent party in `headroom_low` or `prescaled`: one slow sync read as
stores at 100%, and a killed readout as a farm at 100% within 0.2 s. With a limping farm the estimate fell below the limit every second or so, and dead time was laid on nobody.
The scheduler needs that speed and the crew does not. So the status has the median over four seconds, and nothing while a readout holds every event up. A shortage then keeps the blame for its backlog just as a dead node does.
That replaced the separate memory of overloaded roles and slow readouts. With the stores in memory and a load average over 200, 47 of the 51 faults then showed rightly.
On a farm made to cost 2 ms an event, `headroom_low` came 3 s before the first spill and 7 s before the first event was parked unjudged.
