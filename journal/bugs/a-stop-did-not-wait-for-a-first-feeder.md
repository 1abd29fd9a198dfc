# A stop did not wait for a readout's first feeder

One readout's driver started late, while its card kept the events. The run was stopped after 3 s. The readout ended the fill 5 s later, and all 1,750 events were `incomplete`, although they were safe in the other readouts' spills (U7).

**Found by** the reviewer of the proofs, who showed that this exception in the promises was a choice.

**Cause.** A readout that no feeder had joined took the boards to be off. It could not know that other readouts had taken beam.

**Fix.** The dispatcher tells such a readout that events are waiting for it (`Awaited`). The readout gives up only 5 s after that has ceased, as it does after a mask.

**Tests.** `TestAStopWaitsForTheFirstFeederWhileOtherReadoutsEventsDo` failed before. `TestAReadoutThatWasNeverFedIsAwaitedOnlyWhileEventsWaitForIt` has the opposite cases. On real processes no event was lost, once with the driver back and once with a mask.

**Cost.** If some readouts are fed and others never are, a stop now waits for a mask or `run stop --force`. A call to a readout may end with one more flag, which the last release does not read.

## A bug of that fix

**Found by** its tester. After a power cut with the boards off, a stop never ended if one readout came back with no mark.

**Cause.** That readout was awaited while any event was unreleased, and those events could be released only once it had ended.

**Fix.** It is now awaited only while another readout has really been fed, and has not given up on its own feeders.

**Test.** `TestAStopEndsAfterAPowerCutThoughAReadoutHasNoMark` failed before. The simulation had missed it, because its operator forces such a stop after 40 s.
