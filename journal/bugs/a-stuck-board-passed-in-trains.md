# A stuck board passed in a beam of trains

**Found by** the tester of the good list, at `80f17e2e`. The beam came as 50 events in 10 ms of each second. A busy board stood still for 4 s, and its blocks were good. The same events were flagged when they came evenly.

**Cause.** A node took one sample from each 25 ms in which it had events, so a train got one comparison or two. Control took that for enough. It also forgot a stretch without samples at each empty block, so samples that were lost between trains never added up.

**Fix.** A node makes up for the samples of the time in which it had no events, as far back as 4 s. Control demands enough comparisons of each board, and an empty block no longer ends a blind stretch. [The design](../good-only-on-evidence.md#comparisons-not-samples) has the reasons.

**Tests.** The case "trains" of `TestAStuckBoardIsFlaggedHoweverTheFarmGetsTheBeam`, and `TestLostSamplesAddUpAcrossTheGapsBetweenTrains`.

**Cost.** A node of a wide farm now takes its full 40 samples a second, which is about 2 ms of one core.
