# A late mask reached back after a power cut

Events that waited among those built without a mask got it, because the readouts had forgotten how far it came late.

**Found by** the simulation, in an existing script whose delays another fix had shifted.

**Cause.** What a readout has told dispatchers is kept only in memory.

**Fix.** A restarted readout takes its saved releases as built under its saved orders. If they show that a mask came late, it counts as late up to the last saved mark. The dispatcher takes that beyond the vote if two readouts say so.

**Test.** The script `a-late-mask-is-forgotten-in-a-power-cut`. With the saved releases alone it failed for 2 seeds of 500, and now for none.

**Cost.** None. The last half second of marks is not saved, and menus are not covered, so the limit in docs/promises.md stands.
