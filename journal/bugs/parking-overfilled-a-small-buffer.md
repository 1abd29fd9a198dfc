# Parking overfilled a small buffer

A short farm parked events unjudged into a buffer of 16 MiB while stage two was held. Every event was then dead time, with the buffer between 68% and 94% full.

**Found by** the tester of the live path, from a lead in the notes.

**Cause.** The dispatcher let any late slice be parked while the reported fill was under 85%. It counted neither that slice nor the others in flight, and one slice can be a quarter of a store. A parcel that found no room on any pair of stores then stopped its builder.

**Fix.** One rule, `roomToPark`, now covers both the ladder's steps and late slices. It counts every slice in flight that may be parked, those that were parked lately, and the slice that is about to be given out. That last one is measured against a store's room, with a margin of two, since a parcel goes whole to one pair.

**Test.** `TestAllThatMayBeParkedFitsInTheBuffer`.

**Cost.** A buffer that holds only a few slices parks less, so its prescales rise sooner and its slow slices are hedged instead. A large buffer is not affected.

## A level of 0 with the buffer 85% full

A tester left that as a lead, with no script. We found no bug behind it. Prescales rise only while the buffer is filling, because shedding gains nothing while stage two is emptying it. Parking stops at just 85%, so a buffer often begins to empty from there. The level is also 0 while there is no beam, and up to 91% in a large buffer. `TestANearlyFullBufferHasNoPrescalesOnlyWhileItEmpties` shows that the level rises within 3 s once the buffer fills, even slowly. This was checked in the dispatcher's model only.
