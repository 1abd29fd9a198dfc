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

**Cost.** The events after a late change wait for one call to the readouts. A change that comes in time waits for nothing.

## Readouts that restart

The two scripts `a-late-…-ignores-kept-slices` no longer caught their planted bugs, since the readouts now knew the place. So they were made to restart the readouts too, and then 1 seed of 40 flipped back.
The scripts were first changed to avoid that, and the flip was called a limit, because [waiting for the readouts' disks](a-late-mask-after-a-power-cut.md#what-those-fixes-left) would let a slow disk hold up a mask.

A second reader replayed that seed. The readouts had known of the late menu for 0.6 s when they died. They had saved the new orders, which made the menu look punctual to their next process. Nothing had to wait.

**Fix.** A readout saves what it would tell a new dispatcher, in the same write as the orders, and again when that changes (`follower/missed.go`). No answer waits for the write, and a change that comes in time causes none. The previous program ignores the new field.

**Tests.** The scripts that had failed are back as `a-restarted-readout-forgets-a-late-menu` and `-mask`. The follower's own test is `TestAReadoutKnowsAfterARestartWhereALateChangeBegan`.

## What is left

- **A limit.** The dispatcher dies, and all readouts restart before one write has ended, or lose it with their disks. Only waiting for those disks could close that.
- **A known issue.** A readout that was cut off from the dispatcher knows only a bound, and the successor takes the highest report. The other readouts know the place, so a mark on their reports would cure this. That changes a binary frame, and is not built. The test is `TestOpenBugAReadoutThatMissedTheAnnouncementFlipsAChangeBack`.
