# Once every fill had finished, the all-clear ignored results past the end

A readout had gone past the end of a finished fill, and its results were released. One of their stores lost its disk. The all-clear came while the other copy was the only one, and a second rack's loss then left those IDs in no run.

**Found by** the simulation, in seed 2100014243 of 4bd0615.

**Cause.** With every ID claimed there was no sweep, as if no segment could win anything. One can still open a late run.

**Fix.** A site that has had a fill is always swept. With every ID claimed the sweep still waits for no silent store, and pairs no losses.

**Test.** `TestTheAllClearCoversResultsPastTheEndOfAFinishedFill`.

**Cost.** Between fills, the all-clear after a scrub, a store's restart or a change of leader takes a second or two, as it does under beam.

The sweep now hides the planted bug "a new leader gives the all-clear before the inventories", so that bug also leaves out the sweep between fills.
