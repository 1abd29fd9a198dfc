# A short farm masked a sick board late, and its stop seemed to hang

A readout's counter slipped while the farm was short. In two runs of [an older fault script](../checks/the-fault-scripts.md) the stop had not ended after 60 s, and that was listed as a known issue with no cause. In later runs the stop did end, but the boards were masked 8 s after the slip, and not within the promised 2 s or so.

**Found by** the rerun of the older fault scripts.

**Cause.** The stop does not hang, and this is not [the loop of parcels](parcels-outlasted-their-segments.md). The test detector reads an absent board as zeros, which pass its protected line. After the slip every event therefore needs an algorithm of 14 ms, which no prescale may skip. A trace shows two workers building about 120 events a second throughout, from a backlog of 5,700 in the readouts. Such a stop takes about a minute, and longer on crowded cores.

The late mask was a bug. A board must be sick over a second of beam, and the farm took its events oldest first. At a sixth of the beam's rate, that second took six to build.

**Fix.** While a board was last seen sick in events that are well behind the beam, the dispatcher gives out the eight newest events four times a second. They show whether the board is still sick. The mask then came 3 s after the slip.

**Tests.** `TestAShortFarmBuildsAFewOfTheNewestEventsOnlyWhenItIsToLookAhead` and `TestTheDispatcherLooksAheadOnlyForABoardThatWasLastSeenSickWellBehindTheBeam`.

**Cost.** There are four more small slices a second, only while a board is sick and the farm is behind.
