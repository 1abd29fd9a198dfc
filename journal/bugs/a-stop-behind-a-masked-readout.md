# A stop was set behind a masked readout's marks

The masked readout ended one block after the rest, and held IDs that no other had.

**Found by** the simulation: seed 1283 of the script `a-mask-is-ordered-before-it-is-mirrored`. The mask had been ordered and had not yet begun, and that readout's marks were 0.35 s ahead of the other's.

**Cause.** A readout has no say once its mask is ordered, so the stop was chosen from the others' marks and holds alone.

**Fix.** A stop leaves time for any readout that is in step, answers, and marks within a second of the rest (`abreast` in `internal/dispatch/host/stop.go`). One that is silent, stands still, is outvoted or is further off still has no say.

**Test.** `TestAMaskedReadoutThatIsSlightlyAheadEndsWithTheRest`.

**Cost.** Such a readout can put a stop about a second later.
