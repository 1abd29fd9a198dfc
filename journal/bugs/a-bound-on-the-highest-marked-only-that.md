# An upper bound on the highest marked only that candidate

With `highest(muons, pt) < 50` in a line, `muons_fired_LINE` marked only the hardest muon, though every muon passes. Beside a requirement that another muon met, it marked none. No decision was affected.

**Found by** the tester of the clients, by reading.

**Cause.** `highest` and `lowest` marked their extreme member, whichever way they were compared.

**Fix.** A bound on the highest from above, or on the lowest from below, marks the whole list, as `all` does.

**Test.** `TestWhatFormulasSayAndByWhichCandidates`, with four more formulas.

**Cost.** An export that is resumed keeps its earlier files, with their marks.
