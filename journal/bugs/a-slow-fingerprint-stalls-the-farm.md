# A slow fingerprint stalled the farm at a change of menu

With two algorithms that hang on the fixed events, nothing was built for 8 s after a switch of one cut. With a spill of 3 s, 105 and 210 events were dead time.

**Found by** the tester of the fixes to the way in: `slow_fingerprint_stalls_the_farm.py`.

**Cause.** Since [another model file](another-model-file.md), every farm node fingerprinted a menu before it judged by it. It did so anew for each version, and control waited only 3 s for that.
A slow `Spec.New`, `menu off`, control's own switch of a line and a restart of the farm all met the same wait.

**Fix.**

- The beam does not wait for the node's check. Each judging process checks the algorithms that it uses, so the node's check only spares it slices that it must give back. A builder waits 0.3 s for it at most.
- A check meets no event that was fatal when the menu was stored. It skips a `fatal` algorithm, and for any other the text lists the events that survived.
- A fingerprint that has matched is remembered by algorithm, needs and constants, so a change of cuts or lines takes none.
- Control [waits for the farm's first answer](a-slow-model-passes-the-switch.md), however long that takes.

A builder also took a check that could not be made, as when no process can start, for a refusal, which lasted until its next setup. Only a difference is one now.

**Tests.** `TestTheBeamDoesNotWaitForTheCheck`, `TestANodeMeetsNoEventThatWasFatalWhenTheMenuWasStored`, `TestAChangeOfLinesTakesNoFingerprintAgain` and `TestAMenuIsNotRefusedBecauseItsCheckCouldNotBeMade`.
The hashes are the same as before, and `TestAMenuThatDoesNotNameItsFingerprintsEventsStillRuns` covers a menu without the list.

**Cost.** Storing a menu still takes control 6 s for each algorithm that hangs.

**A wrong guess.** Remembering by algorithm, with a longer wait by control, looked like enough. It leaves the stall at a restart, and alone it would have hidden a changed model file from every later menu.
