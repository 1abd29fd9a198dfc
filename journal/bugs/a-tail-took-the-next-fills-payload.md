# A fill's tail took the next fill's payload

The next fill's payload was stored ahead of time for run 2. The tail of run 1 then became run 2, and rejected all 70 of its signal events.

**Found by** the tester of the releases.

**Cause.** A run that control opens took the next number, with whatever had been ordered for it.

**Fix.** Such a run passes over the numbers that commands have named. Those holds and payloads then go to the numbers after it, and the history says so. A block that has decisions before it turns out to be in a tail keeps their payloads.

**Test.** `TestATailLeavesWhatWasOrderedForTheNextFillToThatFill` and `TestABlockKeepsThePayloadOfItsDecisionsWhenItTurnsOutToBeInATail`.

**Cost.** Run numbers can have a gap before a tail.

Passing over the number is not enough by itself. Numbers only rise, so the next fill could never get run 2, and would have carried the old fill's payload over.
