# A line's histogram had stage one's constants (Z3)

**Found by** the tester of a physicist's work, with `line_histogram_ignores_stage2_calibration.py`. Under `stage2_calibration`, a histogram's mean was 40.75 GeV, and that of the same events' export was 44.82.

**Cause.** If the line used the table only in stage one, the histogram took that table in passing, whatever stage two's constants were.

**Fix.** It takes that table only if the two stages share it, and otherwise has stage two's computed aside. Payloads can change which of those holds without changing the menu's version, so it is decided for each event. The manual now says which constants a histogram has.

**Test.** `TestALinesHistogramHasStageTwosConstants`.

**Cost.** Such a histogram sees fewer events. Computing its table while judging would let a hang there change a decision.
