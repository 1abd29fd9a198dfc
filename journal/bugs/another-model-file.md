# A node with another model file judged under the same menu version

An algorithm loaded its model from a file, and one farm node's file differed. 240 of a protected line's 450 events were rejected, with no alarm.

**Found by** the tester of the clients, with `changed_model_passes_its_fingerprint.py`.

**Cause.** Fingerprints were compared only if the executable was not the one that had stored the menu.

**Fix.** They are always compared, by farm nodes, control and readers.

**Tests.** `TestTheSameExecutableWithAnotherModelIsRefused`.

**Cost.** Each process takes the fingerprints of each menu once, in a child, before it first judges under it.

**What the fix nearly broke.** Control asked only farm nodes with another program whether they can run a menu. With an old model on control alone, a switch would have been accepted that the whole farm then refused.
It now asks every node (`TestAMenuIsRefusedIfANodeOfTheSameProgramCannotRunIt`, and `switch_with_another_model.py`). A switch waits for their answers, for up to 1 s if some node is silent, and 3 s if all are.

**What is left.** They are taken once. A file that changes under a running node is seen by its next judging process and not by the fingerprint, so the docs say to restart the node (`TestAModelThatChangesUnderARunningNodeIsNoticed`, an expected failure).
Taking them in each new judging process would hold up the beam after every crash, and after each event that is set aside.
