# An unfed spare ended a stopped run

A readout was cut off, and spilled. A spare that stood by borrowed its place, and the run was stopped. The spare ended the fill after 5 s, and 3,255 events were `incomplete` for good, although the readout came back with all of them.

**Found by** the tester of the clients' record.

**Cause.** A readout that no feeder has joined waits at a stop only if the fill may have had a feeder before. It judged that by the start of its process, and the spare's process was older than the fill.

**Fix.** It now goes by the moment at which it took up the fill.

**Test.** `TestASpareThatStoodByWaitsForItsFeederAtAStop`.

**Cost.** If no feeder ever reaches a readout that took up a fill late, the stop waits for a mask or `run stop --force`, as it already did after a restart.
