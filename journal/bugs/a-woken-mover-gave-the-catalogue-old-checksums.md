# A woken mover gave the catalogue old checksums (Z1)

**Found by** the tester of the readers and movers. A mover was paused with calls of the hook in its queue. Its successor made those tables again and announced them, and the first mover then woke and announced its own versions.

**Cause.** Listed tables were replaced for no reason, and the hook's queue never asked whether the turn still held.

**Fix.** A listed table [stays unless its recipe has changed](a-failed-look-counted-as-a-loss.md), so both movers announce the same checksum. A call also waits for control if the turn was last confirmed over 2 s ago. That check alone would not do, since a pause can follow it.

**Tests.** `TestAMoverThatWakesWithoutTheTurnCallsNoHook` and `TestAListedTableIsMadeAgainOnlyForAnotherRecipe`.

**Cost.** No hook is called while control is down. A call that was already running can still arrive after that of a later revision, which its `revision` shows.
