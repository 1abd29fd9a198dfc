# Marks without evidence gave empty good blocks, and false IDs

**Symptoms.** There were three, with one cause.

- With two readouts, a counter that stood still won every tie, since its ID was the lower. Seven blocks were empty and good, a later one had all their events, and no alarm named the readout.
- If all drivers were away at once, each gave its next ID to every boundary that it had missed. The blocks of the outage were empty and good.
- A counter that jumped by little, in the first block, or after the other feeders had ended, added its IDs to the fill's end.

**Cause.** The vote weighed only marks. By its marks, a counter that jumps looks just like the sound neighbour of a counter that lags.

**Fix.** Each readout reports its *holes*, which are the marked IDs of which no fragment has arrived. A jump leaves a hole in the counter that is ahead, and a lag does not. A boundary that a driver has guessed lies in a hole, and yields to one that another readout has witnessed. That makes it safe for every feeder, and not just a site's only one, to leave a lost ID in each block that it has missed. A real gap in the beam loses no ID, and stays good. [The board protocol](../../docs/formats/board-protocol.md#when-readouts-disagree) has the rules.

**Tests.** `TestFragmentsDecideWhereBlocksBegin`, `TestFragmentsTellAJumpAtTheEndFromAnotherCountersLag`, `TestABlockOfAnOutageOfAllFeedersGetsALostID`, and the simulation's schedules of counters, with three planted bugs.

**Options that were rejected on paper.**

| Option | Why not |
|---|---|
| A readout with any fragment beyond the other's mark wins a tie | A counter that has jumped has such fragments too |
| The readout with more fragments wins | A sound readout whose ring has overflowed would lose to one that has jumped. So one readout's *fragments* are compared with the other's *IDs*, and missing evidence cannot convict anybody |
| A fill ends after as many IDs as there are fragments | After an overflow in the last block, that drops real events from the end |
| The feed spreads the lost IDs, so that feeders need not | It cannot tell guessed marks from the true ones of an overflow that a gap in the beam follows. Only the feeder knows |
| A new mark that says "not known", and a new flaw of blocks | This is the fuller cure, and would remove the first limit below. It changes the board protocol, the readout's journal, the ledger and the exports, and feeders would still have to adopt it |

**A wrong guess.** The first version passed its unit tests, and the simulation then failed some 30 of 900 schedules. Drivers that were away at a stop guessed its ID too high, and two guesses seconded each other as the fill's end. A mark at a boundary now counts only through the vote on that boundary.

**Cost.** The buffer compares two offsets for each event, and a status carries up to 16 more ranges. The vote does not wait for a witness that lags behind two drivers that guess, since it would then wait for every readout whenever rings overflow. Such blocks have inexact ranges, but each shows a loss.

**Limits.**

- An outage shows only through its lost IDs. Its blocks are still empty and good if it lost fewer IDs than it has blocks, or only one, if it began before the fill's first mark, or if the feeders give their next ID as the protocol used to advise.
- If most readouts' counters stand still together, they outvote the rest. Their silence looks the same as a gap in the beam beside one noisy board.
- A restarted readout does not know its earlier holes, and claims no evidence for that part of the fill.

**Later.** [An empty block is no longer good](../what-marks-cannot-tell.md), whatever its cause.
