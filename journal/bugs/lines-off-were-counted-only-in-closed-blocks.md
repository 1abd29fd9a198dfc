# What a line that was off had missed stood still during a hold (U2)

**Found by** the tester of the control room, in a browser. The count stayed at 1,000 while the truth grew to about 48,000.

**Cause.** Farm nodes reported every other kind of loss, but this one was counted only in closed blocks.

**Fix.** They report it too, and it goes through the same account.

**Tests.** `TestEventsThatALineWhichIsOffMissesAreReported` and `TestWhatALineThatIsOffMissesGrowsWhileNoBlockCloses`.

**Cost.** One more tally in a heartbeat while a line is off. An older control node ignores it.
