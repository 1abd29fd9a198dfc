# A calibration job and a switch of menu blocked each other

With a set-up of 6 s, neither command had ended after 100 s, and one node had begun 102 set-ups.

**Found by** the tester of the releases.

**Cause.** Five versions were wanted, and a pool kept four. Each was put away for another before its set-up had ended.

**Fix.** A node tells its pools which versions control is asking about, and those are never put away for others.

**Test.** `TestWantedSetUpsDoNotPushEachOtherOut`.

**Cost.** While several commands wait at once, a pool can hold all their versions and two more, in place of four in all. Control asks about at most 17.
