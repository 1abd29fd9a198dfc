# Control chose a menu's code again, and dropped the user's algorithm

A program registered version 2 of `clusters`, and started a run on nodes that ran the stock program. The farm judged with the built-in version 1, and saved 3 of the 232 events that the program selects. No command said so.

**Found by** the tester of the operator's tools.

**Cause.** The command sent the file's text, and its own release only as a default. Control knew every name in the text, and so saw no need for a release.

**Fix.** The command reads the file once, chooses the code, and prints its choice. It sends a text that names the release and pins every algorithm and constant, and fails if control gives that text another version. `release: built-in` now means the built-in version, even to a program that has a newer one.

**Test.** `TestAMenuGetsTheOnlyCodeThatItCanMean` and `TestAProgramsOwnAlgorithmsBecomeAReleaseThatEveryNodeAndReaderUses`.

**Cost.** No format changes. A command and a control that would give one text two versions now refuse it.
