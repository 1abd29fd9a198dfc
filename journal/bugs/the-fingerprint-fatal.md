# An algorithm that exits on the toy's events could change under its version

Any death during a fingerprint gave the constant `fatal`, so the algorithm's own examples were never looked at.

**Found by** the tester of decisions, with a decoder that exits on foreign data. A later program whose rows were halved ran under the same version.

**Cause.** The fixed events and the examples were hashed in one call, the toy's first.

**Fix.** After a death the events are given one at a time, and the fingerprint covers those that survive. Two hangs end the fixed events, or the examples, since each costs 2 s. An algorithm that survives all of them keeps the fingerprint that it had.

**Test.** `TestAnAlgorithmThatExitsOnForeignEventsIsKnownByItsExamples`.

**Cost.** Such a fingerprint starts a process for each event that kills one. A menu that is already stored with `fatal` cannot be checked, since the rows of its day were never recorded.
