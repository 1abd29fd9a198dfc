# A readout's old disk brought a lifted mask back

Board 5 was unmasked at 3 s, in blocks of 10 s. At 11 s the dispatcher was killed, and a readout returned with its disk from 2.9 s. Then 460 events were judged without board 5, and 42 were saved so.

**Found by** the second tester of the live path. It was a bug of [an earlier fix](a-successor-forgot-dropped-packets.md).

**Cause.** A restarted readout reports that it may have dropped packets for the first unmask that its saved orders lack. Only two further boundaries limited that report, so with long blocks it reached the beam's head, and the new dispatcher postponed the unmask until there.

**Fix.** The readout says when its drops are only assumed. The dispatcher ignores such a report if events have been released past both the unmask and the disk's last mark (`outdates`). A report of drops that a process has really made always counts.

**Test.** `TestAnOldDiskDoesNotBringALiftedMaskBack` failed before. The opposite case is `TestASuccessorBeginsALateUnmaskAfterAllThatAReadoutMayHaveDropped`. The tester's script then held 3 times of 3.

**Wrong guess.** The test first gave the readout old orders but its newest releases. That is no old disk. It rightly looks like an unmask that came late.

**Cost.** A readout's answer may end with one more flag, which the last release does not read.
