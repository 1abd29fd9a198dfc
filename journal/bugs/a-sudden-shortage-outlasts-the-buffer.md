# A readout or disk that suddenly slowed cost dead time that a level would have avoided

More than the shortfall was lost, and often more with a spill than without.

**Found by** the testers of the third release (B13, B15 and B16) and by CI (H4). The scheduler's rig shows it once the fall is steep enough. Its tests had stopped at half of the beam.

**Causes.**

1. A limit is measured only once work has waited for a while, which took 0.9 s. Until then the site was given up to 0.6 s of beam, in whole slices. At a quarter of the speed that is over 2 s of work, and a new level acts only behind it.
2. The request to hold the spill rode only on new slices. None is given out while such a queue drains, so the hold lapsed, and the spill took the processor that the readout lacked. That slowed the slices, and the hold lapsed again.
3. Six slices may always be in flight, whatever their size. At a slow readout each grew to a second of beam, results became too rare to measure by, and a beam that the spill could have taken was shed.

**Fixes.**

1. While attempts wait and results keep coming without a pause, the work in flight follows what the site delivers, and not the beam (`roomInFlight`). A delay begins with a pause, and is treated as before.
2. The dispatcher's calls carry the hold too, for as long as slices get through.
3. Six slices hold at most half of the buffer's time of a queueing readout's work (`sliceEvents`).

Seconds of beam that were dead in 12 s, on the rig of 480 readouts:

| Falls to this share of the beam | Before, without and with a spill | Now |
|---|---|---|
| A readout's processor, 0.35 | 0, 2.53 | 0, 0 |
| 0.25 | 1.39, 3.28 | 0, 0 |
| 0.2 | 2.24, 9.09 and no recovery | 0, 0 |
| The stores, 0.28 | 1.41, 0 | 0, 0 |
| 0.23 | 2.22, 1.12 | 0, 0 |
| 0.15, where no level fits and 3.0 s must go | 5.04, 4.39 | 3.23, 2.51 |

**Tests.** `sudden_test.go` in `internal/dispatch`, and `TestOnlyTheDispatcherThatIsFollowedHoldsTheSpill`.

**B16** does not show on the rig, before this change or after it: nine tenths of the farm can die or hang, with the dispatcher too, and nothing is lost. It was seen only on many machines, before [the model](../one-model.md). Those cases are now tests.

**Still open.** A readout that falls to 0.12 of the beam costs 1.4 s of it, with or without a spill; the test is expected to fail. The slices that it has before the first late result shows are already too many.
Taking them back does not help if their grants are already in its queue, and fewer in flight would cost a healthy site its rate.
The same queue is why a port that falls past its limit loses more than the shortfall (B15). On the rig, 30 s at 0.9 of the need cost 5.7 s for a shortfall of 3 s; once settled, it lost the shortfall and 2% of the beam.
`nearlimit_test.go` shows that, as an expected failure. The stores lose only their shortfall, but had [a fault of their own](slow-stores-taken-for-a-short-farm.md).

| Also tried | Result |
|---|---|
| Holding work back at a quarter of the wait, and to an eighth as much | The fall to 0.12 lost nothing. But a light beam on a slow readout lost up to 1 s, and a port at 0.2 lost events too |
| Judging which events can still be built by the present queue, and not by the last slices' time | 1.44 s as before, and 0.82 for 0.91 s at a fall to 0.15 |

**On four real cores** the rest remains too:

| Case | Dead time |
|---|---|
| `starved_readout.py` | 6,195 events in one run of three, and none in the others. One run before the change had none |
| The same at twice the rate, two runs each | 10,988 and 38,654 before; 0 and 12,751 now. The cores were full before the fault began |
| The same at 20,250 on three cores, with and without a spill | 11,309 and 0; then 0 and 0, with 92 events `incomplete` beside the spill |
| A crowded machine, with and without a spill | 0 and 0 at 25,000 events/s; 97,071 and 96,280 at 39,000 |
| The stores' links limited to about what the protected streams need, at 8,000 events/s | 12,636 before and 10,026 now. The site delivered about 96% of the beam, so half of that was more than the shortfall |

In the failed runs that were traced, the starved readout delivered less than the beam even at the top level for over a second, and waiting for the first prescale had used half of the buffer. An earlier first prescale would gain about 0.2 s there, and shed more elsewhere; it was not built.

B15's own case needs 32 cores, and was not run. At 130% of bare sockets its protected streams park about 1.1 GB/s before packing. Three direct writers got 1.37 GB/s from this disk, so that case is near the disk's limit, and past it if that figure is for one copy.

**Cost.** A call has one more field.

## B13 and B15 beside `f2fe9f4`

Both cases had failed at `b2c413b`, and nobody knew whether that was new. We ran them with both programs in turn, scaled to a few cores of a crowded machine, with 1 GiB each of spill and buffer. B15 ran at the rate that bare sockets had just reached on the same cores. A cell has the dead events of one run.

| Case | `f2fe9f4` | `d997d7c` | With [the fixes for a pause](a-pause-on-a-short-site.md) |
|---|---|---|---|
| B15 on three cores, at 35,344 events/s | 54,971 | 73,003 | Not run |
| B15 on four cores, at 39,555 | 56,520 | Not run | 24,114 |
| B13 on three cores at 15,000, with and without a spill | 4,231 and 0 | 0 and 0 | Not run |
| B13 on four cores at 25,000 | 0 and 0 | Not run | 0 and 0 |
| B13 on four cores at 39,062 | 0 and 26,258 | Not run | 0 and 38,870 |

So B15 fails with `f2fe9f4` too, and is no regression. It loses 2 to 5% of the beam, and 29 nodes on so few cores may simply be past their limit. B13 failed only with `f2fe9f4`. Builds and tests shared the cores during several of these runs, so the differences between the programs mean little. Neither case has been run at its own size of 8 or 32 cores.
