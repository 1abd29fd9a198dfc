# A late mask reached back after a power cut

Events that waited among those built without a mask got it, because the readouts had forgotten how far it came late.

**Found by** the simulation, in an existing script whose delays another fix had shifted.

**Cause.** What a readout has told dispatchers is kept only in memory.

**Fix.** A restarted readout takes its saved releases as built under its saved orders. If they show that a mask came late, it counts as late up to the last saved mark. The dispatcher takes that beyond the vote if two readouts say so.

**Test.** The script `a-late-mask-is-forgotten-in-a-power-cut`. With the saved releases alone it failed for 2 seeds of 500, and now for none.

**Cost.** None. The last half second of marks is not saved, so docs/promises.md keeps a limit. With `kill` in place of `power`, the script fails for 3 seeds of 300.
Counting the mask as late until the marks were a second further on was tried. Each readout then named another ID, a second dispatcher took the highest, and the mask flipped back as often as before.

## The same for menus

**Found by** a new script for another planted bug. The old menu came back for some events in 22 of 200 seeds.

**Fix.** The readout recalls menus too, up to the block of its last saved mark. Boundaries are saved at once, so that leaves no gap of half a second. A dispatcher believes a sole readout's report up to the block that the clock has reached.

**Test.** The script `a-late-menu-returns-after-a-power-cut`. It and its variants with three readouts, and with `kill`, pass 400 seeds each.

**Still open.** Seeds 1059 and 1384 of that script fail, 2 of a further 500. The new dispatcher gets the change from control and gives out slices before a readout has answered with its report.
A fix would have a new dispatcher wait for answers under its own orders.
