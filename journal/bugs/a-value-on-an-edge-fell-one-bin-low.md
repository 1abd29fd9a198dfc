# A value on a bin's edge could count one bin low

**Found by** the tester of the field's tools (row Z3). With `bins: [100, 0, 1]` and values in steps of 0.01, two bins were empty and two had twice their share.

**Cause.** The bin of a value and the printed edges were worked out by two formulas, which rounded differently.

**Fix.** A value that lies within rounding of an edge is compared with that edge. That alone would have put −1 below the edge −0.9999999999999998 of an axis from −2.4, so the edges of an axis with decimal ends are now worked out in whole numbers, and rounded once.

**Tests.** `TestEvenBinsAgreeWithTheirPrintedEdges` and `TestEdgesAreTheDecimalNumbersThatWereMeant`.

**Cost.** Placing a value takes 3.2 ns, against 2.4. Comparing every value with its nearest edge took 5.0 ns, and was dropped.
