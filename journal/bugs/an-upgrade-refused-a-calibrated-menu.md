# After an upgrade, no fill started under a calibrated menu

**Found by** the tester of the operator's tools. A site of `f2fe9f4` with its own boards had a menu with `stage2_calibration` in force. After the upgrade, `upgrade check` passed, and `run start` refused the menu. So did a switch to the same file.

**Cause.** Control demands a fingerprint for stage two's instances, which `f2fe9f4` never stored. A menu's version does not cover its fingerprints, so storing it again kept the old text. `upgrade check` applied only a part of the test.

**Fix.** Both commands call `judge.Readmit`. It checks the stored fingerprints, and then takes those that are lacking. Control adds them to the stored text, under the same version, before the menu comes into force or a backlog moves to it. The history says `menu fingerprinted`.

**Test.** `TestAStoredMenuWithoutStageTwosFingerprintsGetsThemBeforeItIsPutInForceAgain`. It replaces a test that demanded the refusal.

**A way that was not taken.** A new version for the completed menu would need a new fact in the hash, which `b2c413b` could not read.

## Nodes that already held the menu

**Found by** reading. Such a node checked the added fingerprints only after a restart, so another model there went unnoticed.

**Fix.** Whenever control asks about a menu whose copy lacks fingerprints, the node reads it again. After adding any, control counts only the answers to questions that it has asked since.

**Tests.** `TestANodeChecksTheFingerprintsThatAreAddedToAMenuWhichItHolds` and `TestAnAnswerFromBeforeAMenuGotMoreFingerprintsDoesNotCount`.

**Cost.** While a menu that lacks fingerprints is in force, each farm node reads it every few seconds.
