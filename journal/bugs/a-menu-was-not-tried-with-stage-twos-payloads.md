# A menu was accepted although stage two could not run it

A new release changed the format of a condition. `run start` succeeded, stage two was given the last run's payload, and the run did not drain.

**Found by** the tester who did a physicist's work in the field.

**Cause.** A menu was tried only with stage one's payloads.

**Fix.** A start or switch also tries the payloads that stage two would get unasked, unless the run is held. A start with a chosen number uses that run's payloads in both stages.

**Test.** `TestAMenuIsTriedWithThePayloadsThatStageTwoWouldGetUnasked`.

**Cost.** A start or switch can wait for one more set-up, which stage two would have needed anyway.

That refusal alone would have left no way on, since the old menu refuses the new payload too. So a payload for a run that has not begun may also pass under the newest stored menu. A fallback that only a full buffer brings is not tried: a run that waits for its own payloads must be able to start. If the release refuses that fallback, the blocks go on waiting.
