# A small sample excused a ruinous move (W11)

**Found by** reading the limits of an earlier fix (K23). A move that rejected all of the nine events that its sample had saved needed no `--force`.

**Cause.** A fall counted only beyond three standard deviations, which takes ten events.

**Fix.** A fall of all saved events by half counts whatever the size of the sample.

**Tests.** `TestASmallSampleDoesNotExcuseARuinousMove`.

**Cost.** A mild move can need `--force` by chance if the sample has very few saved events.

## A sample that saves nothing

Three rejected events vouched for any move, since no yield can fall from zero. Such a sample looks the same under a menu that rejects everything, so it now counts as no sample, and the move needs `--force`. The test is `TestASampleThatSavesNothingVouchesForNoMove`.

**What remains.** One line's events still vouch for a move that ruins another line, which has none in the sample (the tester of the fix). `TestOpenBugAnotherLinesEventsVouchForAMove` shows it. Demanding `--force` whenever such a protected line's stage two changes would cure it, and has not been tried.
