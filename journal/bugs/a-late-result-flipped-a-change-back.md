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

## An unmask that the dispatcher held back

Seed 508 of the simulation flipped a change that every readout had in time. One readout had restarted, so the dispatcher postponed the unmask past what it might have dropped, and only that dispatcher knew. Its successor began the unmask where it was due, below slices that were already released with the mask.
A call now lists the changes that are held back, and the readouts count what they tell meanwhile as told without them. The seed passes with that, and fails if the readouts ignore the list. Listing every late change flipped seed 83 of the script `a-late-mask-is-forgotten-in-a-power-cut`, so only those that wait for assumed drops are listed. Sending the list only from site version 3 on left seed 508 failing. The list is a new value in an old field, which an old readout takes for a bound that rules nothing out, though it then stops extending its own bound after a restart. The slices between a postponement and the next call are not covered.

## What is left

- **A known issue: restarts.** A readout could save what it would tell a new dispatcher, in the same write as the orders, with no answer waiting for it. That is drafted in the commit `b1c14c32`, with the scripts in their failing form, but has not been through the simulation. The test is `TestOpenBugAReadoutForgetsInARestartWhereALateChangeBegan`.
- **A known issue: a cut.** A readout that was cut off from the dispatcher knows only a bound, and the successor takes the highest report. The other readouts know the place, so a mark on their reports would cure this. The test is `TestOpenBugAReadoutThatMissedTheAnnouncementFlipsAChangeBack`.
- **A limit.** Even with both cures, all readouts can restart before that one write has ended, or lose it with their disks. Only waiting for those disks could close that.
