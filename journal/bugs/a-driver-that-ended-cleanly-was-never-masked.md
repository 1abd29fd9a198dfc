# A driver that ended cleanly was never masked

One readout's driver sent `end` in the middle of a fill. Every later event was `incomplete`, and `auto_mask` did nothing.

**Found by** the tester of the live path.

**Cause.** A readout that has ended holds nothing up, and the dispatcher reported only those that do.

**Fix.** The dispatcher also reports a readout that has ended while the others go on with no stop.

**Test.** `TestAReadoutWhoseFeederHasEndedInTheMiddleOfAFillIsMasked`.

**Cost.** Feeders that end a fill seconds apart, with no `run stop`, now get the early ones masked.

**Still open.** The readout takes no new feeder until the next fill, so without `auto_mask` the crew must mask it or start another fill.
