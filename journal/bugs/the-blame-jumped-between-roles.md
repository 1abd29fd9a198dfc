# The blame jumped between roles

While the farm or a readout was slow on crowded cores, alarms [now and then named another party](../the-last-checks.md#the-flaky-tests) (F2 and F3). In the one log that was kept, they had rightly named the farm for 6 s, and then turned to a sound readout.

**Causes,** found by reading.

- One look was enough to move the blame. A missed heartbeat, a swing in the dispatcher's estimate, or a readout that a starved dispatcher had given up would each do it.
- Crowded processors convicted the farm unless a readout said at that very look that it was starved. That flag flickers, and the conviction lasted for the whole shortage.
- `lease_stalled` fell back on the stores even when the farm was being kept from running.

**Fix.** A node or a role is named only after 2 s of signs against it, or once it counts as silent. The loss itself is announced at once, with its cause unknown. A node that limps is quick now and then, so the signs may have breaks of 1.5 s, unless a proven fault explains the symptoms meanwhile. The first fix, `a77f1ed1`, asked for that proof only when the blame changed roles, so the first culprit could still be a node that was starved for a moment. A readout's starvation casts doubt for 4 s. A starved farm's stalled lease names nobody. The monitor needs nothing new from the dispatcher.

**What the runs showed.** The fault did not come back before the fix, so only the tests show that it helps.

| Busy loops beside the sites, on three cores | Short farm | Slow readout |
|---|---|---|
| 0 | 4 of 4 passed | 4 of 4 |
| 12 | 4 of 4 | 4 of 4 |
| 60 | 0 of 1: the backlog never cleared | 2 of 3: `judging_frozen` named a farm node once |

**Cost.** A fault is named 2 s later in the alarms of its symptoms. Its own alarm is no later.

**Still open.** Alarms on starved cores come late. A node that is starved for over 2 s is named, since it then does hold events up.

**Tests.** The five in `internal/monitor/crowded_test.go`, which failed without the fix.
