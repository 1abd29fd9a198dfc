# The export ran users' algorithms unguarded

Algorithms ran in the export's own process, in several goroutines at once, so one could end it, hang it, or mix the values of two events.

**Found by** the tester of the readers. An algorithm with its scratch array outside its instance gave about 4,700 of 6,000 events a mixed value, with exit status 0. One whose line had been switched off ended the export with no message.

**Fix.** They run in judging children, one event at a time, under the farm's watchdog; [true exports](../true-exports.md) has the design and its cost. The tester's three cases pass with it.

**Test.** `TestAFailureDuringExportIsMarkedAndReported` has an algorithm panic, exit, write to its event and run out of steps.
