# A new loss showed as acknowledged (U2)

**Found by** the tester of the control room, in a browser. A loss grew from 1,195 to 6,721 events while control was away, and the banner stayed green.

**Cause.** An acknowledgement of `events_lost` ended only when another alarm took the notice's place, and none is raised while control is away.

**Fix.** It also ends when a run's total leaps, and when another run loses events.

**Tests.** `TestAnAcknowledgementDoesNotCoverALossWhileControlIsAway`.

**Cost.** None. A first try ended the acknowledgement once the total had grown by a tenth in all. That called the crew back for a trickle of stray fragments, which an existing test forbids.
