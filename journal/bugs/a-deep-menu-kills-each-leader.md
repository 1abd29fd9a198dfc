# A deeply nested menu killed each leader in turn

Definitions that each nested the next thousands deep overflowed the stack before their terms were counted.

**Found by** the tester of the API, with one `menu switch`.

**Fix.** Definitions nest at most 64 deep, which had already stopped the tester's menu. That still left a quarter of a million frames on the stack, so the parser also counts a formula's depth on the way down.

**Tests.** `TestAShortTextCannotStandForAHugeMenu`, `TestADeepFormulaIsRefusedOnTheWayDown`.

**Cost.** None.
