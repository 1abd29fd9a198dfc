# A silent readout's last word caused dead time

If a readout was cut off or paused while the site was spilling, up to 0.3 s of beam was named as dead time, though every spill had room.

**Found by** the simulation: seed 1081 of the script `a-stop-does-not-wait-for-a-readout-that-is-cut-off`. The stop had no part in it.

**Cause.** The dispatcher reckons a memory's fill from the oldest event that its readout last reported, up to the present head. A spilling readout reports 55%. Its last report stood for a second
before it counted as silent, and by that reckoning reached 90% after 0.7 s. The readout had spilled those events long before.

**Fix.** A report that is older than an eighth of the buffer's time names no dead time if that readout's spill was keeping up, or if no slice gets through (`outdated` in `internal/dispatch/memory.go`).
A readout that then does overflow gives those events up itself, as before.

**Test.** `TestAReadoutsLastWordBeforeItFellSilentCausesNoDeadTime`.

**Cost.** None known. My first guess was a spill that the dispatcher had held back; its state at that moment showed otherwise.
