# Taking slices and their grants back

## The problem

A step of the ladder acts only on the slices that are given out after it. A readout that falls to 15% of the beam can owe 2.5 s of whole slices by then, and its memory lasts for 2 s. An estimate that is too high does the same to any resource. [The floor](a-floor-under-the-ladder.md) alone left dead time in 10 of 120 such cases.

## The design

**The dispatcher** cancels the attempts below the top level once the memory is 55% full, if they would take longer than the whole memory lasts. Once the floor has risen, it is enough that they would take longer than the memory has left. The same holds if a readout has a queue and the oldest event is at 55%. In all cases they must take four times as long as a calm slice. Their slices are given out again, and their ends count as no result, since cancelled work would pass for delivered.

**A builder** replaces a link whose oldest grant is unneeded and 120 ms old, if most of what the link owes is unneeded. It dials first, and only then resets the old link and asks again for what it still needs. The reset drops the grants that the readout has not read and the bytes in its kernel. No message changes, so any readout will do.

| Option | Why not |
|---|---|
| A message that withdraws a grant (not built) | Behind a narrow port the bytes are in the readout's kernel already, and on a starved machine the message waits behind the grant |
| Closing the link before dialling (not built) | A starved readout would be out of reach meanwhile, and the site might go on without it |
| Cancelling whenever the floor rises | Five of the rig's tests failed. A readout that answers 0.5 s late made every slice wait again, and small slices were thrown away just before their end |
| Cancelling only once the floor has risen | The starved readout still lost 0.3 s |
| Giving the slices out through the window, like new ones | No gain, and two cases with wrong estimates lost a little |
| Going by the oldest event on a short farm too | One of the 120 cases lost 0.02 s |
| Taking back even a few slices once the oldest event is at 70% | Three of the rig's tests failed |

## Why not on a large site

In the site's model, a readout of 480 is starved for 1.5 s. Until it recovers, that looks just like a lasting shortage.

| Slices are taken back | Seeds with over 18% of the fill unexamined | Worst dead time |
|---|---|---|
| From 55% of the memory | 4 of 4 | 0.0% |
| Once the floor has risen | 3 of 12 | 2.3% |
| Not while a readout is short | 0 of 12 | 0.1% |

There a slice's messages cost as much as its bytes, so the new attempts gained little, and missed the deadline that the old ones would have met. So with over 80 readouts, slices are taken back only if no readout is short. We also tried taking them back once dead time is named, which changed little: the six cases that lose beam on 480 readouts lost 6.6 s in all, against 7.4.

**So the bug stays open on such a site.** A readout that falls to 15% while writes are slow costs 1.95 s of beam in `TestOpenBugAStarvedReadoutOfALargeSiteCausesDeadTimeAtFirst`. A cure would have to narrow the grants of the slow readout alone, and keep what the other readouts have sent.

## What is left on a small site

- **A narrow readout port lost 1,186 events in one run of six**, 27 s into the shortage and just after a return to fetching last. That run kept no trace. Others show that the port's limit, measured under prescales, is up to three times too high, so such a return gives out over 2 s of work. Later slices overtake those, and the count of unfinished events called for the recall only when the oldest was at 89%. The oldest event now decides behind a readout's queue (`TestOldWholeSlicesAreTakenBackThoughLaterOnesHaveEnded`). Two runs since had no dead time, which is too few to call it fixed.
- **Farm ports that narrow to 30% lose 0.2 to 0.4 s**, as the tester of the floor found. `97425caf` lost 748 events in that fill, and the floor 662 to 1,217. The slices that are taken back all go to the quickest builder. Spreading them lost 185 and 1,363 events, against 878 and 662 beside them, so that was not kept. No test shows this yet.

## Evidence

`TestTheWholeSlicesThatAStarvedReadoutOwesAreTakenBack` was an expected failure. `TestAJobDoesNotWaitBehindTheAnswersForACancelledOne` renews a real link. Both models renew links by the builder's rule, and the rig takes that to need 100 ms, which is a guess. A starved readout was not tried on real processes.

`TestASiteThatComesBackSlowerIsMeasuredBeforeItsQueueHasDrained` counted the events in flight, and now counts their bytes against the same limit. Its whole slices are now replaced by larger ones that fetch an eighth of the bytes.
