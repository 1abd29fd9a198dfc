# The blame jumped between roles

While the farm or a readout was slow on crowded cores, alarms [now and then named another party](../the-last-checks.md#the-flaky-tests) (F2 and F3). In the one log that was kept, they had rightly named the farm for 6 s, and then turned to a sound readout.

**Causes,** found by reading.

- One look was enough to move the blame. A missed heartbeat, a swing in the dispatcher's estimate, or a readout that a starved dispatcher had given up would each do it.
- Crowded processors convicted the farm unless a readout said at that very look that it was starved. That flag flickers, and the conviction lasted for the whole shortage.
- `lease_stalled` fell back on the stores even when the farm was being kept from running.

**Fix.** If a role was found at fault in the last 4 s, another takes the blame only after 2 s of unbroken signs. A readout's starvation casts doubt for 4 s. A starved farm's stalled lease names nobody. The monitor needs nothing new from the dispatcher.

**What the runs showed.** The fault did not come back before the fix, so only the tests show that it helps.

| Busy loops beside the sites, on three cores | Short farm | Slow readout |
|---|---|---|
| 0 | 4 of 4 passed | 4 of 4 |
| 12 | 4 of 4 | 4 of 4 |
| 60 | 0 of 1: the backlog never cleared | 2 of 3: `judging_frozen` named a farm node once |

**Cost.** A second fault, in another role, is named 2 s later in the alarms of its symptoms. Its own alarm is no later.

**Still open.** The first culprit of a shortage is named at once, so it can still be a node that was starved for a moment. Alarms on starved cores come late.

**Tests.** The three in `internal/monitor/crowded_test.go`, which failed without the fix.
