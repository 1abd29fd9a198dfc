# Hangs held up the switch-off of a line that kept crashing

The scenario `hanging-algorithm`, on two cores, once drained in 148 s against a limit of 120 s. Otherwise it took 61 to 81 s.

**Found by** the lead's run of the earlier rounds' cases.

**Cause.** The drain's length follows the number of fatal events that come before the line goes off, since each hang takes 2 s of processor on each of two nodes. That run had 119, and a usual one has 68.
Control waited for two fatal trials, beside those of the worst node. A node holds one trial at a time, and a hang's trial takes 8 s on a quarter of a core. So it was chance whether the first trials met crashes or hangs.
In 20 starts the line went off after 2 to 18 s, though about ten events a second were crashing their processes.

**Fix.** Until a trial has cleared an event, crashes count without one, by the same rule as panics: at least ten, and not nearly all on one node. In 10 more starts the line went off after 2 to 3 s.

**Test.** `TestCrashesCountWhileHangsHoldUpTheTrials`.

**What is left.** An algorithm that only hangs still needs its trials, since nothing else tells a hang from a slow event.

**Wrong guesses.** The other cases on the machine were not the cause: the audit's 80 s is also in proportion to the fatal events. Nor was the drain stuck at "0 with suspect events", which leaves out the tasks that nodes are working on.
Giving crashes a trial of their own would have skewed the share of fatal trials, and switched off a slow line for two crashes.
