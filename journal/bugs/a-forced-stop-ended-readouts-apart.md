# A forced stop ended the readouts at different IDs

**Fault.** Under `run stop --force`, each readout ended the fill at the next boundary that it met. That was meant for feeders that replay a file slowly. But a readout that was paused met another boundary than the rest, so the events in between lacked boards. A readout that was catching up could even end before the command.

**Fix.** A forced stop ends at the stop's own boundary, like any other, unless the feeders are too slow to reach it within a block and 5 s. A readout judges that only after it has been able to take marks for a second, so that its own pause is not held against its feeders.

**Test.** `TestAForcedStopLetsASoundFeederReachTheStop`.
