# A replaced signal file was ignored, mixed in, and blamed on the stores

**Found by** the tester who worked as a new trigger group.

**How it showed.** The CSV file under `signal` was replaced between two runs. The second still had the old file's peak, and the audit reported 591 violations in each of the two sound runs. After one board program had restarted, the two halves of the detector played different files, and the blocks were listed as good.

**Cause.** A run recorded only the files' names. Each board program read them when it started, and the audit when it ran.

**Fix.** At a fill's start, control adds each file's SHA-256 to the scenario that the fill records. Nothing makes that fill's events from other files.

- A board program whose library has other sums loads the files again. If its copy differs, it sends marks and no events. The events are then incomplete, and the fill can still end.
- The audit says that the files differ, and checks the rest as `--no-seed` does. A run from before site version 4 has no sums, so its audit names that as a possible cause of any violation.

Having the boards report their sums would have spared control the files. It needs a new field in the board protocol and in the heartbeat, and a rule for boards that disagree or are down, so it was set aside.

**Tests.** `TestARunRecordsTheSignalFilesThatItStartsWith`, `TestARunsScenarioRefusesAReplacedSignalFile`, `TestBoardsPlayARunsSignalFileOrNothing` and `TestTheAuditComparesARunOnlyWithTheSignalFileThatItPlayed`.

**Cost.** Control's nodes need the files, and the leader reads them at each start. The first fill after a replacement begins while the boards simulate their library again. If that outlasts `readout_buffer`, its first events are incomplete.

Nodes may not import the scenario's package, so that none knows what is done to it. Control uses `site/signalsums`, which reads only the names of the files and their sums. That is the one thing that a node now knows of the synthetic detector.

## What its tester found

After an upgrade by the manual, the bug was back, and the run recorded a checksum that it had not played. A readout's synthetic detector outlives the readout's restart, so it was still the earlier program. On a site with signal files, the readout now counts such a program as outdated, and replaces it once no run is open. `TestAnEarlierSyntheticDetectorIsOutdatedIfItPlaysSignalFiles` shows it. A detector that an operator starts is not replaced, and the changelog says to restart it.
