# Parking overfilled a small buffer

A short farm parked events unjudged into a buffer of 16 MiB while stage two was held. Every event was then dead time, with the buffer between 68% and 94% full.

**Found by** the tester of the live path, from a lead in the notes.

**Cause.** The dispatcher let any late slice be parked while the reported fill was under 85%. It counted neither that slice nor the others in flight, and one slice can be a quarter of a store. A parcel that found no room on any pair of stores then stopped its builder.

**Fix.** One rule, `roomToPark`, now covers both the ladder's steps and late slices. It counts every slice in flight that may be parked, those that were parked lately, and the slice that is about to be given out. That last one is measured against a store's room, with a margin of two, since a parcel goes whole to one pair.

**Test.** `TestAllThatMayBeParkedFitsInTheBuffer`.

**Cost.** A buffer that holds only a few slices parks less, so its prescales rise sooner and its slow slices are hedged instead. A large buffer is not affected.
