# Noise became a rare line's usual rate

A noisy channel made a search line hot for 30 s. Once it was mended, the line was called dead, "usually 500 Hz", and the banner said that data was being lost.

**Cause.** A line that had never passed had no history to be measured against, in three ways: a switch of menu gave it a fresh chance, a pass after it had been called dead counted as a repair, and a line that was hot from the start learnt anyway.

**Fix.** Nothing is learnt from any part of the window in which a line was hot. A hot line keeps its history through a switch. A line that has never passed counts as repaired only if a mask, a sick board or being off can explain its silence.

**A wrong guess.** Testing only whether the line is hot at present was not enough. When the noise ends, the window's mean falls below the limit while its older half is still full of noise.

**Cost.** A line that passes over a tenth of all events has no usual rate until the crew has acknowledged it. At first, if it died before that, it was shown as never having passed, and the banner showed nothing.

**The second fix.** The counts cannot tell such a death from the end of noise, so both "dead" and "never yet" can be wrong. If a line has been that hot for most of its events and then falls silent, its state is now unknown, and `line_fell_silent` says that data is at risk. So noise that was there from the outset leaves a critical alarm when it ends, until the crew has acknowledged it and a new run begins.

**Tests.** `TestNoiseInALineThatHasNeverPassedDoesNotBecomeItsUsualRate` and `TestALineThatWasMostlyHotAndFallsSilentIsInDoubt`.
