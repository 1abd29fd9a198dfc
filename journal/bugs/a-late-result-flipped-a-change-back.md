# A result that was handed over late flipped a change back

A dispatcher got a change of menu or mask late, began it in its backlog, and died. The readouts knew only how far they had told of their marks, so the successor began the change there. A slice that the first had built with the change then lay among events without it, unless its builder [handed it over](../the-handover.md) in time.

**Found by** reading, when the handover was built.

**Cause.** Calls already told the readouts where a late change had begun, but only after slices had gone out. A change that the dispatcher got late and could still begin at its ordered place was not told of at all.

| Option | Outcome |
|---|---|
| Do not adopt the late result | No cure. It is on two stores, and the first result wins |
| Wait for every builder's handover | No cure for a builder that has died, and a hung one would stop the beam |
| **Tell the readouts first** | Built (`host/announce.go`). No slice has such a change until the readouts that its events need have answered a call that says where it begins |

**Tests.** `TestAChangeBeginsInOnePlaceThoughTheSuccessorHearsOfNoResult` failed before in 6 of its 8 cases. The scripts `a-late-menu-begins-unannounced` and `a-late-mask-begins-unannounced` fail without the announcement.

The two scripts `a-late-…-ignores-kept-slices` no longer caught their planted bugs, since the readouts now knew the place. They now restart the readouts too. In their first such form the dispatcher's own builder had stored a result that nobody could hand over, and 1 seed of 40 flipped back. That is the limit below, so they cut that builder off from the stores.

**Cost.** The events after a late change wait for one call to the readouts. A change that comes in time waits for nothing. No format changes.

**Limit.** Readouts keep the place only in memory, and a masked or silent one is not waited for. So the promise still excepts a dispatcher that dies just as all readouts restart, or as one is cut off. [Closing that](a-late-mask-after-a-power-cut.md#what-those-fixes-left) would let a slow disk or a dead readout hold up a mask that is meant to stop a loss.
