# A feeder left before its last events

A Go feeder sent 3,000 events, ended its run and ended `Serve` through its context. `Serve` returned nil. The readout had 2,996 events and no `end`.

**Found by** a tester who wrote a player of recordings.

**Cause.** The connections ended with the context, and nothing told the caller what had been delivered. The C header could not end a run at all, and its newest event was written only by a later call.

**Fix.** `Serve` marks what was written, and stays while the readout makes progress with it. It returns `ErrUndelivered` if events are left without a result. `kestrel_finish` does the same in C.

**Rejected.** A nil from `take` after the context has ended cannot mean the run's end. A driver that is only being restarted returns that too, and an `end` would make the events until its return incomplete. So a program that is done says so, with `ErrLastRun`.

**Tests.** `TestServeStaysUntilTheLastEventsAreReleased`, and the header's check `finish`.

**Cost.** A driver that is told to exit in a run takes up to 1.5 s longer, or 5 s if its readout is gone. The synthetic detector does not wait.
