# A payload of stage one was confirmed for blocks that had been taken

**Found by** the tester of the clients.

**How it showed.** A run had ended, and waited for stage two. A payload that only stage one reads was given for it with no warning, and the run was listed as `given`. No block used it.

**Cause.** Whether a payload came too late was judged by stage two's progress, whichever stage read it.

**Fix.** If only stage one reads a condition, its payload is too late for every block that has been taken.

**Test.** `TestAPayloadOfStageOneComesTooLateForTheBlocksThatAreTaken`.

**Cost.** A job that gives such a payload for a run that has ended is now always refused, and not only when stage two has kept up. It must name the next run.
