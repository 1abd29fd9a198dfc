# Every node keeps a fill's time

## The problem

A new leader learnt the beam time only from [the dispatcher, the marks and its own member's memory](commands-wait-for-evidence.md). Two seeds of the simulation showed commands that began in the past although a store had run through the whole fill.

| Seed | Early by | Cause |
|---|---|---|
| 16737 | 0.7 s | All clocks were set back to about the fill's start, and the readouts restarted. Their new clocks then seemed to date from that start, and the leader believed them after two reports |
| 30657 | 3.1 s | The mirrors were stalled, and two dispatchers repeated old reports. Two of those happened to agree, so the leader took the marks to be watched |

We had filed the second under the same cause as the first. It is a bug of its own, and a repeated report now counts for nothing.

## The options

| Option | Outcome |
|---|---|
| Refuse commands whenever no clock spans the fill | Rejected on paper. After a plain power cut, a dead board could not be masked for the rest of the fill |
| Record some machines' boot times in the ledger | Rejected on paper. It outlasts restarts of processes, but needs a new record and a commit, and a restored ledger may lack it |
| Let the other nodes set the leader's clock | Rejected on paper. Only the readouts' clocks have an alarm, so a store's could make a command early |
| **Every process that saw the fill ordered tells its time in its heartbeats** | Built. It stores nothing, and an older leader ignores it |

A command begins no earlier than the middle one of up to nine such clocks says. A clock counts as proof once two of its heartbeats agree, since the first may have waited through an election. The same proof replaces the 30 s that a stop allowed for a hidden lag.

## Cost, and what remains

If no process is older than the fill, as after a rolling upgrade, a new leader listens for 2 s before it believes the dispatcher. That took two reports before.

The earlier limit remains only if every process has restarted, and no readout's machine has kept the time. The simulation's excuses are narrowed to that case.

## A second reader's check of what remains

The proof is in [Commands wait for evidence](commands-wait-for-evidence.md#what-no-rule-can-cure). It needs two histories that give every node the same disk, messages and clock readings.

**If every machine that control hears has booted since the fill began, the proof holds.** A monotonic clock begins at the boot, so none can measure the time for which its machine was off. A saved reading of the wall clock can expose a step only if the step was longer than the outage. The marks are a lower bound, and look the same under a step back and an equal lag. A feeder's own clock could tell, but feeders that run an earlier library do not report it.

**A refusal is no cure there.** Control can tell that it has no witness, but that is also its state after any plain power cut. It would have to refuse the mask for a board that did not come back, and a stop cannot be refused at all. This part is a limit, and is in `docs/promises.md`.

**If only the processes have restarted, the proof does not hold.** A store, farm or control machine that has stayed up has a clock that spans the fill. It could save the fill's start against its boot ID, as a readout does, and tell the time as before. It took a step of the clocks, a reboot of every readout and a restart of every other node, all in one fill.

That is now built. Each node writes the file `fill-time` once for a fill, and no heartbeat waits for that write. The simulation's excuses now go by whether a machine has saved the start and stayed up, and not by what its process recalls. `TestANodeKeepsAFillsTimeThroughARestart` failed before, and the script `a-restarted-store-forgets-the-time` fails if the file is not read. The script `a-new-leader-trusts-its-own-clock` now reboots its stores, since a restart no longer makes them forget.
