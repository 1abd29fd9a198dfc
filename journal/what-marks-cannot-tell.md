# What marks cannot tell

After [fragments were made to decide between marks](bugs/marks-without-evidence.md), two wrong answers were left. Some outages still gave empty blocks that were listed as good, and a small jump of an event counter could still add IDs to the end of a fill. In both cases the readouts see exactly what they would see on a sound site. So I changed what Kestrel claims, and left the vote alone.

## An empty block is not good

A block was empty and good after any of these faults:

- All feeders were away, and the outage lost fewer IDs than it had blocks.
- All feeders were away from before the fill's first mark. IDs may begin at any number, so none seems lost.
- The event counters of most readouts stood still.

| Option | Outcome |
|---|---|
| A new kind of mark that says "I was away" | Not built. It does nothing for counters that stand still, or for feeders that have not adopted it |
| Readouts report the blocks in which no mark came | Not built. A feeder whose counter stands still goes on marking. And a sound feeder with a ring sends only the boundaries to a readout that has restarted |
| Let fragments outrank any majority in the vote | Not built. See the proof below |
| Give every empty block the flaw `empty` | Chosen |

The chosen rule needs no new format, and it holds for blocks that earlier versions stored. It changes no yield for each collision, since an empty block adds nothing to either side of that ratio.

It has a cost. A real gap in the beam is no longer good, and at a trickle some blocks are empty by chance. Someone who measures a rate by time must give `--allow empty`, and so vouches that the detector was live. The block in which a silence begins can still be good, although part of its time was not live. Its `live_events` is right. [That was later fixed](bugs/a-good-block-hid-an-outage.md) for feeders that were disconnected.

**Why the vote cannot find counters that stand still together.** Take three readouts, of which two mark the same ID for ever while the third has events with rising IDs. Either two boards have lost their triggers, or the beam is gone and one board triggers on noise. The marks and fragments are the same. A rule that believes the third readout would let one noisy board put the whole detector out of step when the beam returns. So the majority still wins. The alarm `marks_outvoted` now names the readouts that stand still, and gives both explanations.

## A small jump at the end of a fill

Suppose that feeder A ends a fill at 9.50 s with the next ID 9,500. Feeder B ends it at 9.80 s with the next ID 9,800, and has sent no fragment for the IDs from 9,600 to 9,649.

- In one history there were 300 collisions between the two ends, and B's driver lost 50 of them.
- In another there were 250, and B's counter jumped by 50.

Both readouts receive the same bytes in both histories, because collisions come at random times. A rule that drops the 50 IDs in the second history hides a real loss in the first, and also drops B's later events, whose IDs it would take for wrong. A rule that keeps them reports 50 events of dead time that never happened, in a block that is not good anyway, since its last events lack A's boards.

Kestrel keeps the IDs, because a loss must never be silent. It calls a hole a jump only if the hole is too large for the time between the ends, which is about four times the collisions in that time, plus 32. `TestFragmentsTellAJumpAtTheEndFromAnotherCountersLag` has cases on both sides of that line.

A jump that comes before A's end could be proved from the fragments' times. That would need each readout to keep and report the beam time of every hole. I did not build it, since the case above would remain. `kestrel run stop` ends all readouts at one boundary, where the vote finds a jump of any size.

## How an outage blurs the live times

This detail comes from [the manual](../docs/physicists.md), which keeps what a user must know.

- If the event counters stand still meanwhile, the missed collisions get no IDs, and `live_time` does not count them. Those blocks have the flaw `outage`.
- Blocks begin where the feeders' marks say. If all feeders restart at once and do not know [the boundaries that they missed](../docs/formats/board-protocol.md), each block of the outage gets one of the lost IDs, and the block before the outage gets the rest. All those blocks show dead time, but their live times are not exact.
