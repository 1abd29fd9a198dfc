# Workers that had leaked their memory sent sound events to debug

An algorithm caught its failed allocation and called `kestrel_fail`. About 2,900 of 3,899 parked events went to `debug`, and `replay` failed.

**Found by** the tester of the releases.

**Cause.** A reported failure was tried again in long-lived workers, so two spent workers confirmed each other.

**Fix.** Stage two's trials, `replay` and `export` repeat a reported failure in a fresh worker, as they do a crash. A worker with 8 failures is replaced once it has lived 20 times as long as its replacement takes, and a pool replaces only one at a time.

**Test.** `TestAFailureCountsOnlyInAFreshWorker` and `TestAWorkerThatKeepsFailingIsReplaced`.

**Cost.** Each real failure costs a new worker on each of two nodes. That is milliseconds if the program can be forked, and a whole set-up if not.

**What failed.** With a new process for every panic, `TestBrokenLineCostsOnlyItself` did not drain: each took 0.1 s. So if a program cannot be forked, and fresh workers have repeated 8 failures of a menu without exception, one worker now takes 32 events. One failure that is not repeated ends that for the menu.

## Spent workers switched a line off

**Found by** reading. Workers leak at the same pace on every node, so their failures came together, and control switched off a low-priority or `switchable` line that fresh workers could run.

**Fix.** A node draws one by lot from all its panics since the last draw, and repeats it in a fresh worker. Only if it comes again do those panics count toward a switch. The lot keeps a rare true failure from vouching for a storm of false ones. The alarm still goes by all panics.

**Tests.** `TestANodeTellsWhichFailuresAFreshWorkerRepeats` and `TestPanicsThatFreshWorkersDoNotRepeatSwitchNoLineOff`.

**Cost.** A broken line goes off one set-up later. While panics keep coming, each stage spends up to a fifth of a core on the repeats. A node of an earlier version is still taken at its word.

## What remains: a storm of failures (W5)

If a program that cannot be forked fails on nearly all events, and a failure spoils its worker, the shortcut above can still send a sound event to `debug`. The event is saved whole there. `TestOpenBugAStormThatOutrunsTheSetUpsSendsASoundEventToDebug` shows it.

**An attempt that failed.** We kept the shortcut only for the built-in algorithms. That test then passed, but `TestBrokenLineCostsOnlyItself` failed: the run had not drained after two minutes, and its sound protected line waited with it.

**Why some case must remain.** Take a program A that fails on every event. For each event e, take a program B(e) that fails on all others, and on e too in a process that has had a failure.

1. A and B(e) answer alike in every trial, but for one of e in a process with no earlier failure. Kestrel sees only their answers. Running the release's sample or a sound event after a failure does not help, since a spoiled program may pass those, as the test's does.
2. The right decision for e differs between them. So a rule that is always right must give each of A's events a process that has had no failure, and that trial spoils the process.
3. Such a process comes from a set-up or from a copy of one. Linux copies a process only by `fork`, which loses its threads and shares its files' positions, and those are just the programs in question.
4. So n failures cost n set-ups. One takes from 0.1 s to minutes, and an event takes milliseconds. A farm that is sized for its events then falls behind, its buffer fills, and all streams get dead time.

Either the event's label or the beam must give way. A wrong label loses no event, so the shortcut stays.

## The shortcut began long before it was needed

**Found by** a reviewer of that proof. Step 4 does not apply after a mere 8 failures, or while the failures come more slowly than the set-ups.

**Fix.** The shortcut now also waits until further set-ups have taken 5 s longer than the trials have stood idle. It ends once idle time has made up for that.

**Tests.** `TestAStormOfFailuresThatSpoilASeparateWorkerCostsNoOtherEvent` failed without the fix. `TestTrialsAreStrainedOnlyWhileFailuresOutrunTheSetUps` has the rule, and `TestBrokenLineCostsOnlyItself` is the opposite case, on real processes.

**Cost.** A storm holds up a node's suspects for 5 s longer. The shortcut now [also waits for a half-full buffer](../decisions-that-depended-on-the-worker.md#a-storm-of-failures).

**What was not tried.** A program that only has an open file could be forked, if the child opened that file anew. That needs a change in the header with which releases are built, and does nothing for threaded programs or those in Go.
