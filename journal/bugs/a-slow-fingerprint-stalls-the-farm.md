# A slow fingerprint stalls the farm at a change of menu (open)

With two algorithms that hang on the fixed events, nothing was built for 8 s after a switch of one cut. With a spill of 3 s, 105 and 210 events were dead time.

**Found by** the tester of the fixes to the way in: `slow_fingerprint_stalls_the_farm.py`, which is expected to fail.

**Cause.** Since [another model file](another-model-file.md), every farm node fingerprints a menu before it judges by it. It does so anew for each version, and control waits only 3 s for that.

**Not yet tried.** Keep fingerprints by algorithm and constants, and wait for the farm as long as control's own took.

The fix that caused it stays, since without it protected events were rejected wrongly and with no alarm.
