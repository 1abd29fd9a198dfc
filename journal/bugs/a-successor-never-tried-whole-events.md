# A successor never tried whole events

The crew's case `short_farm` failed in CI at `91e9123f`. The dispatcher changed as the farm recovered, and the prescales stayed at the top level for two minutes.

**Cause.** The ladder tries its lowest step again only if the estimate has fallen below an earlier measurement, and that measurement does not explain the shortage. A successor that inherits prescales has no such measurement. Its zero passed for proof that the site could never carry the beam.

**Fix.** An inherited overload counts as unexplained, so the usual tries are made.

**Test.** `TestASuccessorThatHasInheritedPrescalesTriesWholeEvents` stays at the top level without the fix. The failure on real processes was not traced, so its cause is inferred from that.

**Cost.** On a site that really is short, a successor makes those tries in vain, at last once a minute. Each may add a sixteenth of the readouts' memory to the backlog.
