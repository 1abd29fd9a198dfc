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

**Cost.** A call has one more field.
