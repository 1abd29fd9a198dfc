# A narrow readout port had dead time again and again (Y2)

One readout's port had a sixth of what whole events need, and the top level needed half of that port. Yet 4,912 to 7,984 of 57,000 events became dead time, in spells throughout the fill.

**Found by** the tester of the live path, on real processes.

**Causes.** Under early prescales a slice did not name the slow readouts, so one in five took its witness from one, and fetched that board for every event. The ladder also kept falling back to fetching the readout last. It guessed that 12% of those boards would be asked for, where this menu asks for all. The guess counted as 512 events, and the slices that it sized took over a second.

**Fix.** Slices in two steps now carry the slow boards, which `witnessFor` avoids. The guess counts as 32 events, and slices are sized for whole events until there is a measurement. [The floor](../a-floor-under-the-ladder.md) catches what is left.

**Test.** `TestSlicesInTwoStepsNameTheSlowReadouts`. With the floor and the witness alone, the script passed, but its first ten seconds lost 2,007 events. With the quicker learning and [slices taken back](../taking-grants-back.md) they lost none, in one run each.

**Cost.** A block with early prescales can now list `boards_fetched_last`. Those boards are no witness and are not sampled for as long as their readout is slow, though whole events still show them.
