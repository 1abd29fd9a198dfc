# A replaced disk could not give back its last copies if it was read-only

Its store started again under two numbers in turn, and served nothing.

**Found by** the tester of the disks.

**Cause.** A disk ran under a new number only after its label had been renamed.

**Fix.** If the label cannot be renamed, the process remembers the number for that ID. Control gives it again after a restart. A clone still needs a writable disk, since its new ID must last.

**Test.** `TestADiskWhoseLabelCannotBeWrittenRunsUnderItsNewNumber`.

**Cost.** None.
