# In two steps, events were rejected on one slipped readout's word

While the farm was short, the counter of the readout with the start boards slipped by one. Stage one rejected 13,810 events on the fragments of other collisions, 16 of them the protected stream's, and `auto_mask` never masked those boards.

**Found by** the tester of the live path.

**Cause.** The first step compared only the boards that it had fetched, and those had slipped together. The same held when every other readout was fetched last. Probes took their true times from that step, so they passed the readout's other boards as sound.

**Fix.** A first step that would ask only one readout also fetches one board of another, as a witness. An event on whose time they disagree is built whole, which shows the sick boards to the policy. A probe takes no time from a partly built event whose boards disagree.

**Test.** `TestNoEventIsRejectedOnTheWordOfOneReadoutThatHasSlipped` and `TestAProbeTakesNoTimeFromAFirstStepThatDisagrees`. Two tests that count the fetched bytes exactly now count the witness too.

**Cost.** One more board for each event, when the first step's boards are all on one readout. The witness at first hid busy events from the rule that parks them, so that rule leaves it out.
