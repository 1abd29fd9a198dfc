# A feeder waited for a run that the site had finished

**Found by** the tester of storage and feeders.

**How it showed.** A Go driver returned `ErrLastRun`, and its link was down for a few seconds, in which the site finished the run. Every event had its decision, but `Serve` never returned. In C, `kestrel_finish` returned false after 10 s.

**Cause.** A readout tells a feeder of a run only while it holds that run. Once it had dropped the run, a new connection heard nothing, and silence is also what a restarted readout gives while it checks its orders.

**Options.**

| Option | Verdict |
|---|---|
| The feeder gives up after some seconds of silence | Not built. A clock would drop events that the readout may still need |
| The readout tells every new connection of the last finished run | Not built. A feeder that follows the manual waits for a welcome first, and need not expect a status |
| **The feeder names the runs that it holds, and the readout answers for those that are finished** | Kept. It needs no new message, since `joined` is harmless to repeat, and an earlier readout ignores it for a run that it lacks |

The first form of the answer said only that the run was over. The tester of a fill's end then forced a stop while the feeders were away, and `Serve` returned nil for 500 events that were in no run. So the readout now saves how far it took the last run that it let go, and both libraries fail if they had written more.

That still failed if the next fill had started, as the tester of the clients found: `Serve` returned nil for 1,996 lost events. The new run's welcome came before the answer, and made both libraries forget the old run. They now note any run that they let go without having heard its end, and its events count as unconfirmed until the answer says otherwise. `TestServeSaysWhatItsLastRunLacksThoughTheNextHasStarted` and the header's checks `followed-with` and `followed-without` show it.

**Tests.** `TestServeReturnsIfItsLastRunWasFinishedWhileTheReadoutWasAway`, `TestAFeederIsToldOfARunThatWasFinishedWhileItWasAway` and `TestAFillIsFinishedOnlyOnceItHasEndedAndIsNoLongerHeld`.

**Cost.** One message of 32 bytes for each held run, when a feeder connects again, and one more field in a readout's state file.
