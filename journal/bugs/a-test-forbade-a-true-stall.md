# A test forbade an alarm that was true

**Found by** CI, which refused a hand-in when `TestACalibrationJobThatDiesCausesNoDeadTime` failed under the race detector. The excerpt of its output held only the nodes' logs. On three crowded cores the test then failed 2 of 3 times, on its demand that `stage2_stalled` is never raised. CI's failure came at the same point of the test, so this is most likely its cause.

**Cause.** The demand was meant to show that a wait for a payload is no stall. But the first two blocks have their payload, so stage two has a real task. For a new payload a farm node verifies its copy of the release again, and rests in between to spare stage one. The test's release is the test program, of 110 MB, and that took 6 to 8 s. Stage two had then had work and done none for 6 s, which is just what the alarm means.

**Fix.** The test was wrong. It now fails on the alarm unless a task was out at every look in the seconds before it. CI's summary also repeats a failed test's own last lines.

**Wrong guess.** That the run never drained, since the log ended 50 s after its start. The test's last checks take that long under the race detector.

**Cost.** None to the product, since only the test changed.
