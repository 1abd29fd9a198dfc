# Tests of the last fixes, and the last check

The testers were all models, and none had written what it tried. Three tried `8f5d53b6` for about 55 minutes each, and made 21 finds. Five then tried one group of fixes each, for 23 to 30 minutes, and four of them found regressions. None saw a saved event vanish, double or change. [The table of bugs](../state-of-the-later-bugs.md) has the finds.

## What held

| Part | Result |
|---|---|
| The record, at `8f5d53b6` | 39 sites with 497,000 events, 660 faults and 1,113 commands. Thirty-seven passed every rule, and the other two showed three of the finds |
| The good list | 83 fills with sound boards and faults of nodes had no wrongly flagged block |
| The record's checker | Each of 43 planted errors was caught in some record. Doubled counts were missed once, so that rule was tightened, and all records were judged again |
| Yields, exports and good lists | Twelve random schedules with 1,519 blocks, 1.15 million rows and 652 yields agreed with values that were computed outside Kestrel |
| The operator's tools | 28 outages of destinations, 15 disasters under beam and 15 changes of hardware lost nothing |
| The movers' fixes | Four soaks with 2,300 short unmounts gave no false loss and no stray file |
| The flaw `outage` | No sound block of about 290 got it |
| Starts on a full buffer | About 20 succeeded. The 15 runs that were checked lost nothing |
| The planner | In 26 pairs of fills beside `8f5d53b6`, no regression repeated. Farm ports of 12 Mbit/s cost 2,097 events against 3,300, and 18 handovers with a limping port cost none against 1,883. No delay of the network was tried, nor a site of over six readouts |

## Second readings of changed tests

| Change | Verdict |
|---|---|
| The expected failure of an only readout's backlog became a test with the other readouts absent | Less strict. Its old case was still a bug, and [is fixed since](../bugs/a-masked-readout-kept-a-backlog-from-a-spare.md) |
| `TestASuccessorThatEnlargesTinySlicesKeepsAsManyInFlight` replaced a test with larger slices | Less strict. The old one is back as an expected failure |
| `TestAWindowOfLargeRecordsIsCutByItsBytes` replaced the export's expected failure | As strict about the reader, but no test notices if the export stops using it |
| The fast backlog's expected failure now feeds its counts in stretches | As strict for this program's farm nodes. One undivided sum is still missed |
| The monitor's rig always sends the new tally of losses | No assertion is weaker, but farm nodes of the last release are not covered |
| `TestOnlyWaitsForWholeEventsSingleAMachineOut` | Narrower, for a deliberate change of behaviour that another test asserts |
| `TestSlowBuildersAtAHandoverSeldomBringPrescalesToAFarmWithRoom`, which is new | It fails without the change of the hedge, but only through one seed |
| The two limits of clock steps, `TestTheAlarmsGetEachRunsNewCountsOnce`, and the others of releases, spares, movers, histograms and narrow ports | As strict, or stricter |

## The last check

Two new testers had about 15 minutes each with `6ef75f44`.

| Check | Result |
|---|---|
| A new record | 32 sites with 403,000 events, 465 faults and 671 commands, 14 of them with spares. Thirty passed every rule. One met an error in the judge, whose correction has had no second reader, and one an error in the rig |
| Promises that it checked | P1–P8, P15–P23, P26, P28–P32, P37, P41–P47, P49, P58, P59, P66–P68 and P217, and rules on menus, masks, holds, payloads, the history, exports, transfers, summaries, flags and histograms |
| Promises that it did not | Rates and latency, security, the sandbox, the control room, backups, `--lose-data`, buckets, the drivers' libraries, and the timing of spares |
| Directed cases with spares | Seven held. One [lost 1,690 events](../bugs/a-cut-off-holder-that-kept-its-feeder-lost-its-spill.md), as `8f5d53b6` does |
| The upgrade from `52283076` under beam, with a backlog | Passed with 38,700 events, and forward, back and forward with 66,000 |
| Installing from a git URL and from an archive | Each program passed `kestrel fill`, the second with no Go on its path. The archive for arm64 was built and not run |
| The histograms' alarms at a restart of control | [Three bugs](../bugs/a-restart-of-control-misled-the-contents-alarms.md), of which two are regressions that are still open |
| 20,000 new schedules of the simulation | [Eight fail](../bugs/new-schedules-that-fail.md) |
| `TestMovers` with the race detector | 80 runs of 80 passed |

The record's judge is looser than its predecessor in two ways. A run that awaits its feeders may gain blocks, and a spill of under 16 MiB counts as none. The second tester found both justified but wider than needed, and no verdict changed without them.

## The top rate

`fan-in-faults.yaml` ran at 108,000 events/s on a 32-core EPYC, in turn with `8f5d53b6`, after one fill each to warm up. No fill had dead time, and the cost for each byte was the same.

| Program | Passed | Worst residence, ms | Core-seconds that the host took |
|---|---|---|---|
| `8f5d53b6` | 0 of 3 | 1,487; 1,116; 1,551 | 26; 4; 14 |
| `6470ba5e` | 1 of 3 | 1,475; 893; 1,621 | 25; 1; 9 |
| `8f5d53b6`, on a quieter host | 4 of 5 | 973; 1,019; 835; 832; 744 | 1 or less |
| `902f79d2`, on that host | 4 of 5 | 1,096; 857; 989; 800; 822 | 4 in the first, and then under 1 |

All four fills to warm up failed, while the host took 21 to 71 core-seconds. The newer program shed in all three of its timed fills that failed, and the older in none of its four. So it may shed sooner on a starved host, which is not traced.

## Old scripts

The 211 cases of parts B, N, S and `kept` that need up to four cores ran once each, on four commits from `9bdd1c0d` to `6ef75f44`. All but those below passed. So did five that need eight cores, on the final code: B13, S15, `full-buffer.yaml`, and two of S14. H1's two scripts pass again. Part V and seven other wide cases have not been run.

| Case | Outcome |
|---|---|
| `power-then-stop` and `outage-wiped-then-stop` | They fail as written, since a stop now waits for its feeders. Copies that force the stop pass |
| S4's `many_menus.py` | It fails, with up to 114 MiB against its 80. So did `52283076` in one run, while `8f5d53b6` passed one. The script says that it lies near its limit, and its long form, which tells a leak from that climb, passes |
| N30's `masked_board_judges_in_two_steps.py` | It could not make its case |

## Fixes that no tester has tried

These came after the testers' reports: the refusal of a release by enough nodes, drained nodes' say in that, the refill from silent sources, the history of a late menu, the two commands that answered too early, what a revoked user may read, `menu show`, the feeder that replaced itself, and the earlier storing of usual counts. Each has its Go test, and all but the two commands and the last passed their finder's script.

## Leads

- A mover gains about five threads in each turn while a mount hangs, which would reach Go's limit in about two days.
- One stale read of a manifest, as from an NFS cache, may count as a loss with no second look.
- A backlog may be lost to a spare beside a readout that was masked only after its fill.
- A paused holder counts as dead, so its memory is not asked for.
- A held backlog of a bad and large release may block both a move and a start with the good release.
- A histogram with no line once got the default payload of a condition that only stage two reads.
- A run under another menu may drop the usual counts of the boards' histograms.
- `farm_slow` once named two sound builders beside five narrow readouts.
- The C header holds at most four runs, so a readout with more unended fills may make its driver exit.
