# With no spill, a readout was given up while every memory was nearly empty

At a tenth of the site's rate, a readout was away for 4 s. Every ring had room for 23 s, but all the events of those 4 s were `incomplete`.

**Found by** the tester who checked the record against the promises.

**Cause.** A spill that takes nothing reports itself as full, and the dispatcher took a full spill for pressure whatever the memory held.

**Fix.** Such a spill presses only as its readout's memory fills, and ends the wait at 55%. At the full rate that is about when the wait ended before. After a stop the memory never fills, so the wait then ends when the oldest event is 30 s old.

**Test.** `TestWithNoSpillAReadoutIsAwaitedUntilTheMemoryFillsAndIsThenMaskedInTime`. The dispatcher's test rig now fills the memory of a readout whose spill is wholly full, as real ones do.

**Cost.** Below the site's rate, or with small events, events wait longer for a dead readout, and its mask comes later.
