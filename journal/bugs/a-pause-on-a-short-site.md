# A pause or a new dispatcher tipped a short site into dead time (T9)

A site whose stores or readout were slow, but which a prescale level carried, lost seconds of beam after a change of dispatcher or a pause of under a second. With slow stores it could lose all of the next 12 s.

**Found by** a sweep of the dispatcher's model. Each of its 1,600 sites took 20 s of beam, with a shortage, a pause, a new dispatcher or two of those. The older tests had tried a new dispatcher only on a short farm. These causes were not shown on real processes.

| Cause | Fix | Test, which was seen to fail | Dead time in the sweep without this fix alone |
|---|---|---|---|
| A new dispatcher's first slices are all old, so each had 150 ms for stage one and was then parked unjudged. That gave slow stores up to 30 times the bytes | Until the site is measured, stage one has 1 s, [if parking had been no help](#the-first-fix-went-too-far) | `TestANewDispatcherDoesNotFloodSlowStoresWithUnjudgedEvents` | 154 s more |
| Late slices were parked even if the stores were what made them late | No slice is parked for lateness while the stores are at their limit | `TestLateSlicesAreNotParkedOnStoresThatAreAtTheirLimit` | 5 s more, on one site |
| Attempts from before an outage were never measured. If they waited in a slow readout's queue, the dispatcher measured nothing for up to 4 s | Only the first quarter of a second of results is left out | `TestOnlyTheFirstResultsThatAnOutageHeldUpGoUnmeasured` | 18 s more |
| Meanwhile it kept half a second of whole slices in flight | Until the next measurement, the work in flight follows the latest results | `TestASiteThatComesBackSlowerIsMeasuredBeforeItsQueueHasDrained` | 27 s more |
| The hold on the spill lapsed whenever no slice had ended for 150 ms. The spill then took a starved readout's processor, so that no slice ended (K36) | The hold lasts for up to 1 s while every awaited readout is sending | `TestTheSpillStaysHeldWhileAStarvedReadoutSends` | 13 s more |
| A readout's limit allowed less in flight than an attempt with slow writes takes (K75) | Writes are allowed for while the readout has no queue | `TestAReadoutsLimitAllowsAsMuchInFlightAsItTakesToMeetIt` | No difference |

With [the fix for slow parking](parking-was-slower-than-judging.md), the sweep's dead time fell from 3,003 s to 2,582 s. Most of the rest is on sites that no level can carry. 186 sites gained over 0.3 s and 34 lost as much, since near a limit a small change decides whether a site tips over. The 400 sites that were short of nothing lost 52 s, where they had lost 82 s.

**Cost.** In the first second of a dispatcher that takes over such a site, a straggler waits for its hedge and is not parked. If the farm dies while the spill is held for a starved readout, the hold can last up to 150 ms longer, or 280 ms with 480 readouts.

## The first fix went too far

At first every new dispatcher gave stage one that second, and the figures above are from that version. The tester of the live path showed in the model that a farm which is short, and needs parking, then lost up to 1 s of beam. The rule now holds only if the last dispatcher was prescaling early with ample room in the buffer, which shows that parking was no help. `TestASuccessorOnAShortFarmParksBeforeItLosesBeam` and `TestASuccessorParksAtOnceIfOnlyTheBuffersFillHadCalledForPrescales` cover that. With that rule the sweep has 2,645 s of dead time, against 3,003 s before all these fixes, and 170 sites gained while 40 lost. Stores that slow at the very moment of the change are still flooded, as `TestOpenBugANewDispatcherFloodsStoresThatHaveJustSlowed` shows.

## What failed

| We tried | Result |
|---|---|
| A new dispatcher begins with 0.3 s of beam in flight, and not 0.5 s | 153 sites gained and 111 lost, and sound sites shed more |
| Taking only the newest events while dead time goes on | 137 s more were lost |
| Bounding the work in flight by the throughput while dead time goes on | Short sites gained 60 s, but sites with a readout that only answers late lost up to 6 s each |
| Shedding nothing in a shortage's first second, if the memory could hold that second (K47) | `TestOpenBugAShortageOfASecondShedsEvents` then passed. But four sites that had lost nothing had 1.7 to 4.5 s of dead time. That would trade protected events for low-priority ones, so the test stays an expected failure, and a fill's check for early prescales stays as it is (K72) |

## Still open

Whole slices that a readout has been asked for cannot be taken back. `TestOpenBugANewDispatcherOverloadsAReadoutThatHasJustSlowed` and `TestOpenBugAStarvedReadoutCausesDeadTimeBeforeTheLevelActs` show the dead time that follows.

Four cases need more than the four cores that we had, and were not run. 480 readouts tip over on 32 cores (K37), and `reference.yaml` has had dead time at 65% of the roofline (K48). A readout takes the duty from a new dispatcher (K38), and a large release is slow to reach a busy farm (K49), only on hundreds of machines. The model shows none of them, so they have no test.
