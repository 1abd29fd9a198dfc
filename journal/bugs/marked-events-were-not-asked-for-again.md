# Feeders that returned after a stop was cut short were not asked for their marked events

The readouts died with 470 events that were marked and not yet built. Their feeders were away, and the stop was cut short. The feeders returned 4 s later and still held those events, but only their later ones went into the tail.

**Found by** the tester of the live path's fixes, in 2 runs of 2.

**Cause.** `Index.End` moves the rewound head up to the recalled mark, and `Reopen` leaves it there. So the welcome tells the feeder that those events have been taken.

**Fix.** [The reopened fill asks for them again](../unknown-is-not-unfed.md#asking-again).

**Test.** `TestAfterAnUnfedEndFeedersAreAskedForTheEventsThatWereMarkedAndNotBuilt`.
