# With control and most readouts down, the rest had dead time

Past the spill, 6,930 events were dead time, though a readout, a farm node and the stores worked. They should have been `incomplete`, with the selected ones in quarantine.

**Found by** a tester of overload (`faults/found/overload2/minority_of_readouts.py`, in commit `f2fe9f4`).

**Cause.** A dispatcher that hears a minority of the readouts must not go on without the rest if it may be the small side of a partition. Its verdicts would race the large side's, which have more boards, and the first claim wins.
Only control's word, or most of the farm, counted as evidence that the rest were down.

**Fix.** A readout is also down if no builder reaches it while its own machine answers, by refusing the connection or accepting it in silence.

**Test.** `TestWithControlAndMostReadoutsStoppedTheRestGoOn`. The script now finds no dead time.

**Cost.** Such a site stops waiting at 80% of its spill, as one with control does. A firewall that refuses connections, and does not drop them, makes both sides of a partition go on. Whole results still win.

## A limit: machines that are switched off

If those readouts' machines are off, the rest still have dead time. No rule in the dispatcher can cure that. Compare two sites, each with one readout of three, half of the farm and no control:

| The other two readouts are | The right action |
|---|---|
| Switched off | Go on, so that selected events reach quarantine with one readout's boards |
| Running beyond a split in the network | Wait. The other side holds two thirds of each event, and may build it at any later time, or the split may heal |

The dispatcher receives the same messages at the same times in both, so it must act alike in both. If it goes on, its verdict can be shown to users before the better one exists, and a decision that was shown never changes. If it waits, it records dead time, which yields to any result that comes later. The second site needs one fault, and the first needs three, so waiting is the smaller loss.

**Tried.** `lead.down` was changed to count any readout that no builder reaches as down. The first site then went on, and `TestAReadoutThatIsCutOffWithLittleOfTheFarmSkipsNone` failed: the small side of a split built 5,000 events without the other readouts.

**Considered.** Ranking verdicts by their number of boards, which the ledger now does, helps only if both verdicts are written before either counts. Asking the stores would show that no other side can write now, but not that it holds nothing for later.
