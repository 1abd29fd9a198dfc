# `export --parked` left out the events that a split task had copied

A job that calibrated block by block got 189 of 396 parked events, and none at all for four blocks.

**Found by** the tester of releases and calibration.

**Cause.** Readers passed over every undecided verdict of a result, because a later result may decide the event.

**Fix.** Such a verdict counts until a later result has another on that event. All readers share this rule, so `decisions` and the samples of `menu try` see those events too.

**Test.** `TestAnEventThatAResultLeavesParkedIsSeenOnceUntilItIsDecided`.

**Cost.** None was measured.
