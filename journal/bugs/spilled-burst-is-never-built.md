# A spilled burst of over 1 GiB in one slice was never built

**Found by** the tester of the feeders. The run could not end (`spilled_burst_is_never_built.py`).

**Cause.** Each grant's whole range was read from the spill, and a read of over 1 GiB closed the link.

**Fix.** A grant reads only about twice its `MaxBytes` from the spill.

**Tests.** `TestAPieceReadsOnlyItsShareOfTheSpill`.

**Cost.** One more pass over a grant's batches.
