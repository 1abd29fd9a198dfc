# In two steps, events were rejected on one slipped readout's word

While the farm was short, the counter of the readout with the start boards slipped by one. Stage one rejected 13,810 events on the fragments of other collisions, 16 of them the protected stream's, and `auto_mask` never masked those boards.

**Found by** the tester of the live path.

**Cause.** The first step compared only the boards that it had fetched, and those had slipped together. The same held when every other readout was fetched last. Probes took their true times from that step, so they passed the readout's other boards as sound.

**Fix.** A first step that would ask only one readout also fetches one board of another, as a witness. An event on whose time they disagree is built whole, which shows the sick boards to the policy. A probe takes no time from a partly built event whose boards disagree.

**Test.** `TestNoEventIsRejectedOnTheWordOfOneReadoutThatHasSlipped` and `TestAProbeTakesNoTimeFromAFirstStepThatDisagrees`. Two tests that count the fetched bytes exactly now count the witness too.

**Cost.** One more board for each event, when the first step's boards are all on one readout. The witness at first hid busy events from the rule that parks them, so that rule leaves it out.

## Several readouts that slip together

The tester of the clients put the start boards on two readouts and slipped both, as a subdetector's common counter would. No witness was fetched, and 14,681 events were rejected. We had wrongly guessed that only one readout's boards slip together.

Every first step now fetches a witness, from a readout that it does not otherwise ask if there is one. `TestStartBoardsOnSeveralReadoutsGetAWitnessToo` failed without that, and the tester's script passed 3 times of 3. The cost is one more board for each event that is built in two steps, on every site.

## The witness slipped too

The tester of that fix slipped a third board, which was the witness in a quarter of the slices, and 565 events were rejected. We had wrongly argued that only fetching every board of every event could exclude this. A counter that has slipped stays so, and one whole event therefore vouches for all before it.

**Fix.** Unless the first step has a majority of the boards, a slice's first and last events are made whole. If over a quarter of any whole event's boards disagree with the whole first step, the slice is fetched whole and judged afresh. A few other boards that slip do not cause that, so they do not cost the farm its two steps.

**Tests.** `TestNoEventIsRejectedWhenTheWitnessHasSlippedWithTheStartBoards`, which was an expected failure, and `TestOnlyASlipOfTheWholeFirstStepHasItsSliceBuiltWhole`. The tester's script passed 3 times of 3. A test that counts the fetched bytes now counts those events too.

**Cost.** Two more whole events for each slice that is built in two steps, which matters only if slices have few events.

**What the tester of the fix found.** At first only the last event was made whole, which missed the slice in which a slip ends: `TestNoEventIsRejectedInTheSliceInWhichASlipEnds`. And that event was reported only if it lacked a board, so a board that spoiled few events looked sick in every slice: `TestABoardThatSpoilsFewEventsIsNotSickInTwoSteps`.

**What remains.** A slip of the start boards and the witness that begins and ends between two whole events leaves no trace in any fetched fragment. Only fetching more could show it: `TestASlipWithinOneSliceIsNotSeen`.
