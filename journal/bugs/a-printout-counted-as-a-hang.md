# A printout counted as a hang

**Symptom.** An algorithm printed a line for each event, and the log's reader was stopped for 40 s. A sound line was switched off for hanging, or the farm refused the menu until it was restarted, which cost about 7,000 of 24,000 events. With 480 lines an event, the logs took 650 MiB of a 1 GiB disk that the stores shared.

**Cause.** Judging processes wrote straight to the node's standard error, and the watchdog charges sleep in full. A hang during the fingerprint's check then left events out of the hash. That was taken for a changed algorithm, and remembered.

**Fix.** A child's output goes through a pipe that its node always reads. The node's own log writer was not enough: it waits up to 50 ms for each write, to keep the last lines before a crash, so a slow log would still have slowed the child. Printouts never wait, and have a budget of their own, so they cannot push the node's lines out of its buffer or its rotated log.

A check that differs after a hang, or after a kill from outside, is now an error that is not remembered. Rotation of `node.log` is left to lumberjack.

**Tests.** `TestAnAlgorithmThatPrintsIsNotHeldUpByAStalledLog`, `TestACheckThatHangsIsTriedAgain`, `TestALogIsBoundedAndKeepsItsLastLines`.
