# With control and most readouts down, the rest had dead time

Past the spill, 6,930 events were dead time, though a readout, a farm node and the stores worked. They should have been `incomplete`, with the selected ones in quarantine.

**Found by** a tester of overload (`faults/found/overload2/minority_of_readouts.py`, in commit `f2fe9f4`).

**Cause.** A dispatcher that hears a minority of the readouts must not go on without the rest if it may be the small side of a partition. Its verdicts would race the large side's, which have more boards, and the first claim wins.
Only control's word, or most of the farm, counted as evidence that the rest were down.

**Fix.** A readout is also down if no builder reaches it while its own machine answers, by refusing the connection or accepting it in silence.

**Test.** `TestWithControlAndMostReadoutsStoppedTheRestGoOn`. The script now finds no dead time.

**Cost.** Such a site stops waiting at 80% of its spill, as one with control does. A firewall that refuses connections, and does not drop them, makes both sides of a partition go on. Whole results still win.

**Still open** if those readouts' machines are off; that test is expected to fail. The dispatcher then sees just what it would on the small side of a partition. Going on regardless would let one fault, a split network, put the worse verdicts in quarantine.
Two cures were considered and not built. A lower grade for verdicts that lack most boards changes the stored sheets and the ledger's claims. Asking the stores would show that no other side has two racks to write to, but the dispatcher has no link to them.
