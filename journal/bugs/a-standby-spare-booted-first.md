# An uncabled spare that booted first kept the place

A holder and the spare that stood by for it both lost power. The spare booted 4 s earlier and got the place for good, so every event was incomplete.

**Found by** the tester of the record: `standby_spare_boots_first.py`.

**Cause.** Only the spare's process and the leader's memory knew that it had stood by. After a restart it passed for one that an operator had just started.

**Fix.** From site version 4 on, the place's record lists the spares that have stood by, and those only ever borrow the place. The tester also read that two such spares could shut out the cabled machine. A loan that follows a loan now keeps the first lender.

**Tests.** `TestASpareThatStoodByOnlyBorrowsThePlaceAfterAPowerCut` and `TestAPlaceThatTwoSparesHaveBorrowedReturnsToItsOwnMachine`.

**Cost.** One write to the ledger for each spare. A machine that once stood by, and is later started on purpose, is treated as if it still did. A site at version 3 keeps the bug until its upgrade is finished.

**Still open.** A site's only readout gets a borrowed place back only within 30 s, since no other readout shows the beam.
