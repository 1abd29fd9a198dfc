# One wrong mark ended a feeder library's run

**Found by** the tester of the feeders. Every later event went back (`library_takes_a_wrong_mark.py`).

**Cause.** Both libraries doubted only events.

**Fix.** If the next event or mark falls among the IDs that a mark passed over, the library corrects that mark and its boundaries, as the readout does. No mark is held back.

**Tests.** `TestOneWrongMarkCostsNoEvent`, and the check `mark` in `feeder/testdata/header.c`.

**Cost.** None. A run's first mark is not doubted, nor is a mark's time.
