# The buffer's floor

## The problem

The prescale level that the disk buffer called for was steered. The dispatcher took the fill's trend over 4 s, inferred what stage two freed, estimated each level's inflow, and chose the lowest level that would settle at 70%. Overload tests broke that in three ways:

- [A gap in the beam, or a new dispatcher, reset the level](bugs/a-gap-reset-the-buffers-prescales.md).
- [The level never acted early](bugs/the-buffer-ran-full-behind-stage-one.md), and fell whenever the fill did, even at 90%.
- [A spilled backlog was poured into the buffer](bugs/a-backlog-was-poured-into-the-buffer.md) until prescales began.

By reading, the trend could not have worked in a real buffer either. One that holds ten hours changes by 0.01% in 4 s, and a builder's sample of the stores errs by far more.

## The rule

The share of low-priority events that is dropped goes in a straight line from none at 60% to all at 70%, and the level is the lowest that drops so much. On the way down the fill counts as 3 points higher. There is no trend and no estimate, so there is nothing to forget. Under a lasting shortage the fill settles wherever the inflow equals what stage two frees.

Three things had to be added for that rule to be right.

**The fill must be known without writing.** The old code forgot its level after a gap because builders learned the fill only by writing. Keeping the level instead would shed for nothing after a long pause. Builders already asked the stores between fills, so they now do that whenever the buffer is over a quarter full, and report each change. That needed no new message.

**A successor must place its marks.** They depend on the protected streams' inflow, and are the lowest until that is known. The old second without a level had hidden that: a large buffer at 80%, whose mark is 83%, would now have got the top level at each takeover. So the level's mark starts at 91% and comes down to the measured one over the first second's results, while the last dispatcher's level holds. A buffer that is far too small for the reserve is at 60% with the first result. A successor that begins during a gap inherits no level, and takes about 75 ms of beam at level 0.

**Early prescales need a reason.** My first version acted early from 70% on, as planned. `full-buffer.yaml` then failed its own check. Stage two was held and the farm was 6% busy, so 58,150 events were partly built for no gain. Now prescales act early at 70% on a farm that is half busy, and later on an idler one, but by 91%. They stay early down to 50%, because a low level that acts early often does what the top level could not.

## Spilled events

They wait while the buffer, with the work in flight and 2 s of the live beam, would pass 50%. Each row adds to the one before, and gives what prescales dropped in `outage_that_the_spill_covers_brings_prescales.py`.

| The wait counts | With beam | After a stop |
|---|---|---|
| Nothing, as before | 5,545 to 6,371 | 3,398 to 4,103 |
| The fill and the work in flight | 529 | 0 |
| Also 2 s of live beam, since stage two frees whole segments | 193 | 379 |
| Also what was written in the last 0.4 s, which a builder's view of the other stores lacks | 0 in four runs | 0 in three runs, and 178 in one |
| Also three protected events that a new dispatcher may not have met yet | 0 in five runs | 0 in eight runs |

The last cause took two tries. I first trusted the marks after a second's worth of results, but a rare protected stream can be absent from those too.

At first the wait ended only when a spill was 90% full. The tester of the floor then lost about 4,500 events to a second outage, where the old program had shed low-priority events and lost none. Beam comes first, so the mark is now a third, and a larger backlog sheds as it used to. An outage of two thirds of the spill is so always covered. The test of that mark changed with it: a spill that is half full no longer waits.

The wait ends when a spill is a third full, or when the buffer has reached no new low for 10 s. Without that, a hold on stage two would leave events on one disk for hours. A stop and the next start [do not wait with them](bugs/the-wait-for-room-held-up-the-next-fill.md).

## What it costs

The floor does not know that the buffer is emptying, so it sheds until the reserve is back. These are from the dispatcher's rig, with a buffer of 100 s and a fifth of the parked bytes protected. Shedding is in seconds of the low-priority stream.

| Stage two is held for | It then frees, against the beam | Shed before | Shed now | Back under 55%, before and now |
|---|---|---|---|---|
| 62 s | 1.25 times | 1.2 | 4.4 | 24 s, 14 s |
| 70 s | 1.25 times | 6.5 | 12.4 | 39 s, 20 s |
| 120 s | 1.25 times | 57.3 | 71.7 | 77 s, 31 s |
| 120 s | 2 times | 56.4 | 63.5 | 20 s, 14 s |
| 120 s | 10 times | 55.1 | 55.2 | 2.4 s, 2.4 s |

A lasting shortage of 600 s shed 240 s where it had shed 236.5, and held the buffer at 60% where it had reached 67%.

On real processes, `full-buffer.yaml` at 4,000 events a second, with its buffer scaled to suit, shed 2,543 events where it had shed 2,509. That is one run of each. Stage two empties that buffer within two seconds. `outages.yaml` shed nothing.

**Rejected on paper:** trying level 0 once the fill has fallen by a few points. That would save most of this cost. But stage two answers late, and the fill overshot by 7 points in the case of a busy farm. Each failed trial would take that much from the protected streams' room, which is the bug that the floor is there to end.

Two tests required the old behaviour: that a buffer at 85% which is emptying, and one that is steady at 90%, shed nothing. Tests of the floor replace them.
