# A test took a run for final before its boards were checked

**Found by** the developer of the fill's end. `TestWhatAReadoutIsFedPastTheEndIsDecidedInALateRun` failed every time after `80f17e2e`, because run 1 gained unchecked blocks after it had drained.

**Cause.** The test feeds seven events with empty payloads. Nothing shows those boards to be live, so [the blocks are rightly unchecked](../good-only-on-evidence.md). Control says so about 2 s after the run drains, as it always has for flags, but the test took its copy of the run at once.

**Fix.** The test waits for that verdict, and so now asserts it too. It still demands that nothing at all changes afterwards.

**Cost.** The test takes 2 s longer.
