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
A call now lists the changes that are held back, and the readouts count what they tell meanwhile as told without them. The seed passes with that, and fails if the readouts ignore the list. Listing every late change flipped seed 83 of the script `a-late-mask-is-forgotten-in-a-power-cut`, so only those that wait for assumed drops are listed. The list was a new value in an old field, since sending it only from site version 3 on left seed 508 failing. That was unsound: a readout of `e605018` took it for a mask that had begun, and stopped extending its own bound after a restart.

## One rule for what was left

Three cases remained: all readouts restart; one readout is cut off, and its bound is the highest report; and slices go out between a postponement and the next call.
In each, a successor could not tell what a dispatcher had decided from what a readout guessed.

**The rule.** A dispatcher gives out nothing from a late change's ordered place on, until the readouts have heard its word on that change and one has saved it. The word is "it has begun here", or "I have gone this far without it".
Readouts repeat the word. A successor first hears all readouts that its events need, and takes the furthest word. If that says "begun", it beats every bound, and the drops that the successor would only assume.

| Option | Outcome |
|---|---|
| Save only the readouts' reports, with no wait (`b1c14c32`) | Kept as a part. By itself it cures neither the cut, nor a restart during the write |
| Mark a report as exact, and let any such report win | Not built. A dispatcher can tell one readout and die before it gives anything out. If the next goes past that place without the change, a third would obey the stale mark. Hence the second kind of word |
| Wait for the disks without end | Not built. Hung disks would hold up a mask that is to stop a loss |
| **Wait for the fastest disk, for as long as a readout may be silent** | Built. That is at most 0.25 s |

Reading found two more holes, which are closed too:

- A dispatcher judged by the answers that it had got whether a change looked late to a readout. A lost answer left a bound that nobody corrected. A change now counts as late if any readout has not answered since it came.
- A readout lowered all its bounds to the place of any change that had begun, and so an old change cut short the bound of a newer one. Each report is now capped by its own change's place.

**Mixed sites.** "Begun" goes in the old field. All that is new follows the last field that `e605018` reads, and that program ignores both such bytes and the new keys in the state file. So nothing needs a gate.
An old readout gives its bound as before, and an old dispatcher takes the highest bound as before. If all readouts are old, none says that it has saved the word, and a late change waits the full 0.25 s.

**Tests.** The two tests of the open bug are now ordinary ones. The scripts `a-restarted-readout-forgets-a-late-…` are the failing form of `a-late-…-ignores-kept-slices`, without the cut that had been added to make them pass.
The readouts' disks now give the place in those, so they no longer catch a dispatcher that ignores kept slices. The scripts of that name therefore make the state files fail.
They keep the cut, since without it they would play [the limit](#the-limit). The script `a-bound-beats-the-place-of-a-late-mask` has the readout that is cut off.

| Script, with a late mask or menu | Seeds that flipped before | Now |
|---|---|---|
| The dispatcher dies, and all readouts restart | 2 of 600 | 0 of 800 |
| The whole farm restarts with them, so nothing is handed over | 15 of 120 | 0 of 120 |
| Both lose power | 1 of 120 | 0 of 120 |
| One readout is cut off, and the farm restarts | 6 of 120 | 0 of 120 |

**Cost.** A late change waits for one call and one write. So does a takeover in a fill that has had such a change, but for the write. While a mask is held back, each readout writes its state file over and over. A change that comes in time costs nothing.

## The limit

The dispatcher dies while slices near a late change still wait, no builder hands over a slice that shows the place, and no readout that has the place answers the successor. Each is cut off, has lost its disk, or has restarted before a write that took over 0.25 s.

The successor then sees the same, wherever the change began. It could only wait for nodes that may never return, or its predecessor for disks that may never answer. Either would turn a few events under the neighbouring menu or mask, which their decisions record, into dead time for all events.

**A second reading** found that argument sound for readouts that are away, and for disks that take over 0.25 s. It also found two curable cases, which follow.

## The slower disks

The dispatcher waited only for the fastest disk. If that readout was then away, and the others restarted before writes that would have been in time, the change could still flip.

| Option | Outcome |
|---|---|
| Wait for every readout's write | Held a late mask up for over 100 ms with sound disks, and failed an existing test. Most readouts reported their write only at their next call |
| **The same, and call a readout every 10 ms until it has reported** | Built. The wait still ends 0.25 s after the announcement, which is what "a write that took over 0.25 s" means above |

**Cost.** One hung disk, or one readout of `e605018`, now holds a late change up for the full 0.25 s. Before, all had to be so. A change that comes in time costs nothing.

## A switch that is taken back late

The simulation's excuse was narrowed to successors that no readout had told the place, and seed 220 then failed. Menus b and c were ordered for block 5, one just after the other. The dispatcher had only the first, and used b up to block 8.
Its successor was told that c began at block 8. But control had deleted b from the schedule, so it gave c to the waiting events of blocks 6 and 7.

| Option | Outcome |
|---|---|
| Have the readouts' word name the menu that was in force meanwhile | Not built. It needs a new field, and the orders would no longer name that menu's text |
| Give the second switch the next block | Not built. A menu that an operator has taken back in time would decide a block |
| **Keep the first change in the schedule** | Built. Postponed changes could already share a block, so `e605018` reads such orders |

Builders are not sent a menu that has no block. The orders grow by one entry for each switch, and no longer for each block that has one. Reading found three more ways in which the orders lost a menu that was in use:

- Control postponed all the changes of one block together. A dispatcher's report now has the number of the first that was late.
- A dispatcher that got two changes late, one after the other, reported both where the second began. That held for masks too.
- A new switch dropped all changes before the one that was due at the first open block, although that one might be late. A change now goes only once a closed block has shown a later one.

The narrow excuse is back. Other changes had shifted seed 220 by then, so that it passed anyway. `TestASuccessorKeepsToAMenuThatWasTakenBackLate` is what guards the fix.

## A postponement that overruled a kept slice

**Found by** a full run of CI, at seed 44 of `a-late-menu-ignores-kept-slices`, after changes to the planner had shifted that seed's timing.

The first dispatcher had control postpone a menu from block 2 to block 3, and died. No readout had saved its word. The second still had the old orders, began the menu at block 2, and was replaced after 90 ms. The third had the new orders. It was handed the second's slices of block 2, but fitted a change only to slices from its postponed place on, so it gave the rest of the block the old menu.

**Fix.** A slice that no change which is due explains is taken for one that was first ordered by then (`fitChanges`). The script and its excuse are unchanged. The test is `TestAKeptSliceBeginsAChangeBeforeThePlaceToWhichTheOrdersHavePostponedIt`, and the fix costs nothing.

We did not let a readout's word overrule the postponement too. That word may come from an earlier dispatcher than control's, whereas a slice that was built is a fact.
