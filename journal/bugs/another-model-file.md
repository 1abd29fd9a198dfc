# A node with another model file judged under the same menu version

An algorithm loaded its model from a file, and one farm node's file differed. 240 of a protected line's 450 events were rejected, with no alarm.

**Found by** the tester of the clients, with `changed_model_passes_its_fingerprint.py`.

**Cause.** Fingerprints were compared only if the executable was not the one that had stored the menu.

**Fix.** They are always compared, by farm nodes, control and readers.

**Tests.** `TestTheSameExecutableWithAnotherModelIsRefused`.

**Cost.** Each process takes the fingerprints of each menu once, in a child, before it first judges under it.

**What the fix nearly broke.** Control asked only farm nodes with another program whether they can run a menu. With an old model on control alone, a switch would have been accepted that the whole farm then refused.
It now asks every node (`TestAMenuIsRefusedIfANodeOfTheSameProgramCannotRunIt`, and `switch_with_another_model.py`). A switch waits for their answers, for up to 1 s if some node is silent, and 3 s if all are.

## The file changed under a running node

**Found by** reading, and then shown by `model_changes_under_a_node.py`: 343 of a protected line's 550 events were rejected, with no alarm.

**Cause.** A node took the fingerprints once, and each new judging process loads the file anew. So does each `Spec.New` that reads it, at every change of menu and after a panic.

**Fix.** A judging process takes an algorithm's fingerprint itself before it first uses it, and again after any set-up during which it read something (`judge/selfcheck.go`). If that differs it exits, and no event is blamed.
The node then forgets all its fingerprints and checks in a new process. If that one agrees, only the old process was out of date. If not, both stages refuse the menu, and `menu_unrunnable` names the node.
Control likewise forgets them when a new menu shows that an algorithm has changed, and so refuses that menu.

**Tests.** `TestAModelThatChangesUnderARunningNodeIsNoticed`, which was an expected failure, `TestAModelThatALaterSetUpLoadsIsNoticed`, `TestAProcessWithAnOutdatedModelIsReplaced` and `TestControlSeesThatAModelHasChangedSinceAnEarlierMenu`.

**Cost.** Each new judging process runs each algorithm that it uses on 33 small events and its examples, in an instance of its own, so a slow `Spec.New` is waited for twice.
A file that is wrong on the whole farm stops it, once its judging processes have been replaced, until the nodes are restarted with the right one.

**A wrong guess.** We had thought that this would hold up the beam after every crash. What is slow is the events that hang, and those are now left out.

**What no check can see.** An algorithm that reads or maps a file in `Run`, whose rows are then no function of its input.

## A file that only the farm has

Control takes the fingerprints, so without the file it stores those of another algorithm, and the farm refuses the menu. The third release let that pass under one executable, and refused it under any other.
Its documents said nothing of model files, and demanded rows that depend on the input alone. Letting it pass again would undo the first fix, since no node can tell which machine has the right file. So it is an upgrade step, and the refusal names model files and control.
