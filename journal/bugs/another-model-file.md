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

**Cost.** Each new judging process runs each algorithm that it uses on 33 small events and up to 8 of its examples, in an instance of its own, so a slow `Spec.New` is waited for three times. Each set-up also reads four small files in `/proc`.
A file that is wrong on the whole farm stops it, once its judging processes have been replaced, until the nodes are restarted with the right one.

**A wrong guess.** We had thought that this would hold up the beam after every crash. What is slow is the events that hang, and those are now left out.

**What the first form of this fix broke.** The tester of the fix found these by reading, and `judge/selfcheck_test.go` shows each.

- The check's `Spec.New`, for 24 boards, came after the true one. An algorithm that keeps its geometry in a package variable then judged with the wrong one. The true set-up is now repeated afterwards, for what the algorithm needs too.
- One that fills such a variable only once differed in every process, and stopped the beam. After three in a row, while a fresh process agrees, only the node's own check vouches for it. Checking before the true set-up would have been cheaper, and would have given it the wrong geometry in silence.
- A set-up that maps its model reads no bytes. The process's mapped files are now compared too.
- Each panic on a fixed event cost a set-up, 33 in all. The check now keeps the instance, and is repeated strictly only if that differs.
- Hundreds of examples were run again after each event that was set aside. Once the node's check has passed, a process runs only the first 8.
- The repeated set-ups were checked in turn, so a chain of four algorithms that read files took 56 set-ups (`needs_multiply_the_set_ups.py`). It now takes 24, where it took 4 before there was a check. Such algorithms should load in `init`.

**What no check sees.** A file that is read in `Run`, or overwritten while it is mapped. After a process's first check, a set-up that maps a file and unmaps it again (`TestAModelThatIsMappedOnlyDuringALaterSetUpIsNoticed`, an expected failure); checking every set-up would treble each `Spec.New` after every panic. A changed file of an algorithm that keeps its first `Setup` for good, until the node restarts.

## A file that only the farm has

Control takes the fingerprints, so without the file it stores those of another algorithm, and the farm refuses the menu. The third release let that pass under one executable, and refused it under any other.
Its documents said nothing of model files, and demanded rows that depend on the input alone. Letting it pass again would undo the first fix, since no node can tell which machine has the right file. So it is an upgrade step, and the refusal names model files and control.
