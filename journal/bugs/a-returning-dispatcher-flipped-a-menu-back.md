# A returning dispatcher flipped a menu back

**Found by** the simulation, in a full run of CI: seed 21 of `a-late-menu-begins-unannounced` had the menus c, a, c, a. The bug was old, and changes to the planner had shifted that seed's timing.

**Cause.** A dispatcher fixed the block at which a late menu was to begin while it was cut off from the readouts. It rightly gave out nothing from there on, since it could not [announce the place](a-late-result-flipped-a-change-back.md). A successor began the menu one block later. When the first dispatcher returned, its announcement overwrote the successor's word at the readouts, and it gave the new menu to a slice of the block in between. Masks had the same fault.

**Fix.** A readout keeps the furthest word, whichever came last. A dispatcher therefore learns from the answer to its own announcement that another has gone further. If no slice has the change yet, it moves the change there.

## What a second reading found

The first version of the fix made seed 21 pass, and left four holes. Each has a test that failed with that version. None was seen in the simulation or on real processes.

| Hole | Mend | Test |
|---|---|---|
| "It has begun at 120" still erased "I have gone to 150 without it" at a readout | The furthest word counts, of either kind | `TestAReadoutRepeatsTheFurthestWordOnALateChange` |
| A change that had come in time, and that slices already had, was announced on hearing another's word, and then counted as free to move. That was a new way to flip | Only a place that is fixed together with its announcement can yield | `TestAChangeThatSlicesHaveYieldsToNoWord` |
| A change that had yielded was not announced again, although perhaps only one readout had the further word | A new place is a new announcement | `TestAChangeThatHasYieldedIsAnnouncedAgain` |
| An answer ended the wait at once, but its places were read only when the votes were next counted. A slice could go out in between | The places are read with the answer | `TestAReadoutsWordCountsAsSoonAsItsAnswerDoes` |

**Test.** `TestADispatcherThatReturnsYieldsToItsSuccessorsPlace` plays the whole story with a menu and with a mask. Both fail without the fix.

**Cost.** A change that yields waits for one more call and write. No format changes. In the middle of an upgrade the old fault remains if the returning dispatcher, or every readout that answers it, runs `52283076`.

**What it gives up.** A kept slice can show a successor that a change began before the readouts' word. That successor follows the slice, but can no longer lower their word for the dispatcher after it. Such a slice exists only if an earlier dispatcher has already met [the limit](a-late-result-flipped-a-change-back.md#the-limit).

## A bug in the first fix

At first a readout ignored the word that a change had begun, if another dispatcher had held it back further. The simulation's seed 1427 then flipped a menu. A dispatcher that knew of no lateness had already given the change out, and its successor heard only "held back", guessed at a later place, and gave the same block the old menu. A readout now records that the change has begun at the further of the two places. One row of `TestAReadoutRepeatsTheFurthestWordOnALateChange` changed with that.

A second reader thinks that this widens another window, which nobody has reproduced. A dispatcher holds a change back, gives out more without it, and dies before its next call. If a third then returns with an earlier place, the readout's word "begun" overrules the guess that would have covered those slices.
