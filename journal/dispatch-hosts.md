# Dispatch on farm nodes, and one way to stop

## The problem

Every event waits for the slowest readout, and the readout that dispatched was the slowest. On 130 one-core machines it alone set the rate
([the-slowest-readout.md](the-slowest-readout.md)). Losing it also cost two faults at once: a takeover of 0.5 s, and a readout to wait for. And a dispatcher that crawled was never replaced.

## Who hosts

| Option | Verdict |
|---|---|
| Control's followers | Not built. The leader of one-core machines is 98% busy, so the hosts would have to change with each election. With control down, dispatch would fall back on the readouts |
| Stores | Not built. Their stalls are on the path to release already |
| A process of its own | Not built. Every site file and unit would need a new role |
| **Two farm nodes that control names** | Built. They keep nothing, and there are many, so control replaces a lost one after 5 s |

Control chooses among the farm nodes as their heartbeats come, and replaces a host only by a fitter one: running, named in the site file, in the other rack, on another machine, and away from readouts and control.
On a farm of 32 or more the dispatching node's own builder gets no credit. That costs 3% of the farm at most. The threshold is a judgement, and was not measured on separate machines. Stage two still runs there, on idle processor time.

## Who dispatches

The old rule was that the earliest in line always dispatches. That makes two handovers of every fault, and cannot express "slow". Terms were considered and not built:
a host that is cut off raises its term, and wins when it returns. Instead each call carries a *standing* (stranded, unstaffed, behind, sound), and the readouts follow the best claim.
A watcher learns from their answers who is followed, so the hosts never talk to each other, and the same answers bring a restarted host its orders.

| Piece | Why | What it gains by itself |
|---|---|---|
| A readout tells when its dispatcher has hung up | A killed process closes its connections at once | A kill costs no silence: see the first two rows below |
| The new dispatcher summons the builders, and they answer on that connection | A builder leaves a silent dispatcher only after 750 ms, and a slow one never. A shorter timeout was not built: one lost ping takes 200 ms to be sent again | Without it a pause would cost those 750 ms. A host behind a firewall takes no builder from anyone |
| Only a watcher that keeps up challenges one that is behind, and then rests for 5 s, 10 s and so on | On an overloaded machine every process lags | In the rig, no handover in 20 s with every node limping |
| A new dispatcher dates the waiting events from the readouts' loads | It took them for as old as the fill, and so for backlog | In the rig their age at a kill fell from 1.03 s, the fill's own, to 120 ms or less |

Worst residence in ms, with 4 readouts, 4 farm nodes, 3,000 events/s and control killed 0.2 s before the fault. Each figure is one run, on a shared 32-core machine.

| Fault of the host | Load average 60 | Load average 200 |
|---|---|---|
| None | 64 | 573 |
| Killed | 77 | 542 |
| Paused | 322 | 719 |
| Cut off | 324 | 805 |
| Runs a tenth of the time | 178 | 754 |
| Runs a quarter of the time | 163, and not replaced | 853 |

A stall of 37 ms in every 50 passed the first threshold for a late step, 40 ms, which is now 30. With 48 readouts and 32 farm nodes, at a load average of 200, a kill, a pause, a cut and
a host at a quarter speed each brought one handover, and the worst residence was 658 ms.

Three rules failed in the rig. When 120 readouts all began to answer late, the second host challenged the first, since its own news of most readouts was older; it now goes by its last eight answers. A dispatcher whose builders had just left summoned them back at once, which undid the takeover; it now waits a second.
And with a slow link the first readout challenged before the second host did, since watchers learn of a change up to one call apart.

With 12 readouts at 3,000 events/s, the first readout used 1.07 s of processor in 16 s when it dispatched, and 0.70 s now, as a witness of the marks. A plain readout went from 0.37 to 0.47 s.
In its profile calls are 8%, and the new meter of its processor 7%. Spacing the watchers' calls 25 ms apart instead of 15, on the process's own beats, gained nothing that we could measure, and was taken out.

## The cost of the readouts' loads

`BenchmarkCalls` follows 480 model readouts in another process, over loopback, with one core and no builders. The same benchmark was written for the third release, and run at the same time.

| Version | Each load comes every | Share of a core |
|---|---|---|
| Third release: JSON | 480 ms | 9.5 to 10.9% in five runs |
| Binary, calls on the dispatcher's ticks, the released set only every 480 ms | 200 ms | 10.8 to 11.8% in five runs |

We guessed that JSON was the cost. It is the packets: half of the time is in system calls, and the write alone is over a third. So a report costs 45% of what it did, and the aim of less time in all was missed.
A first version of the benchmark had the readouts release events, which made both versions call everyone twice as often. There, calls every 150 ms took 19.8%, calls every 200 ms 17.0%, and the third release 13.9%.
Looking at all readouts every 48 ms instead of every 10 took the dispatcher's steps from 3.3% to 1.1% in the profile, and made no difference in the total that we could measure.

Two ways remain, and neither was built. A readout could answer one call twice, which saves a third of the packets. Or loads could ride on pieces and builders' reports, which costs no packet, but stops just when the farm is stuck.

## One way to stop

Generated beam went back to a stop that a readout heard of late, and fed beam did not. Now neither does: a fill ends at a readout's first boundary from the stop on, and whatever was marked is built.
That removed the dispatcher's two-step proposal, the stop in the vote, the rule for which of two stops is kept, and the second open run.

| Question | Answer | Set aside |
|---|---|---|
| Who picks the block | The dispatcher, 300 ms ahead of the marks | Control. Its orders can be seconds late, and readouts that hear of a past stop 100 ms apart end a block apart one time in ten |
| Marks that lag the clock | They get the buffer's time to catch up. After that the stop goes by the clock if they are gaining or the site has held them back, and else by the marks | Always the clock, which a slow replay holds up. Always the marks, which acts in the past after a restart |
| A readout that was paused or restarted across the stop | It takes no mark until a dispatcher has called, for 250 ms at most | Nothing. A pause of 28 s then made a run of 7 blocks one of 32, with 18,707 events of dead time and 6,293 incomplete |
| A fill that ended without a readout | The readout keeps it, and names it in its heartbeats. Control lists it as late, and the dispatcher builds it whenever no fill is open | Recording those IDs as dead time, which is simpler and throws fragments away. Building beside the live fill, which needs a second session on every builder |

A readout that is cut off and still runs took marks past the stop, and those events were incomplete; a stop [now waits for it](commands.md#a-stop-and-a-readout-that-is-away). While a newer fill is open, what its spill cannot hold of them is given up.

The simulation found one loss, in 1 of 3,000 schedules. Results past the end came newest first, the ledger closed the blocks around them, and the rest were deleted when they came.
A fill with results past its end now stays open while a readout says that it holds it.

### Holding before the stop

The notice of 300 ms was a bet on timing, and [the checker](checking-from-outside.md) saw it lost (seed 91005). Two readouts heard of a stop at block 26 with their marks at 25.12 s and 25.905 s.
The third had passed 26 s when it heard, and went on to block 27. By the time the others were told so, they had ended, and 500 events were incomplete.

So a stop has two steps again. The dispatcher announces it, and each readout names a boundary after its newest mark, past which it takes no mark. The stop is the latest of those holds.
Feeders hear only of the stop. In the rig, with one readout uncalled for 0.8 s, 30 of 60 cases had an incomplete block before, and none has now.

| Option | Verdict |
|---|---|
| A longer notice | Not built. Every stop would take longer, and a longer pause would still beat it |
| A hold that lapses after a time | Not built. A readout would then end or go on by itself, which is the same race |
| A hold that a later announcement raises | Not built. Two dispatchers could then work out different stops |
| **A hold that never moves** | Built. A stop costs one more round of calls, within the notice |

A readout that is silent for half of the buffer's time is not waited for, since a dead one must not hold a stop up.
