# A block with two menus

## The problem

The readouts hold the plan, and control's copy follows a moment later. If control misses a change and the readouts that know of it lose their
disks, the run goes on from the older plan. Blocks then have sheets under two menus, or under another than the ledger's. Merging refused
those, so the block could be neither archived nor read, for ever.

The simulation never wiped two readouts, or a lone one. A new fault cuts the readouts off from control in the millisecond after they
hear of a change, and later wipes most of them. With it, 102 of 10,000 schedules gave a block two settings, the first being seed 266.

## It cannot be prevented without a wait

The dispatcher sends control a change for block B, and gets no answer before B opens. It can wait, which stops the beam whenever control fails
at that moment. Or it can go on, with the change or without, and control cannot know which. Once the readouts are wiped, only the sheets on the stores know.

## Options

Only the last was built, so the others have no figures.

| Option | Verdict |
|---|---|
| Control commits every change first, and nobody gives up on it | A control outage that begins in a window of milliseconds ends in dead time. The beam is promised to go on without control |
| Control names the block in its orders | It still cannot know whether the orders came in time |
| A dispatcher in doubt asks the stores which settings their sheets have | The beam waits for control and a round of all stores, and a silent rack brings the doubt back |
| A wiped readout withholds the rest of the block that it starts in, and lost events count under any menu | One menu for each block, but whole events are thrown away after every wipe that control cannot vouch for. Two dispatchers with forgotten terms can still differ |
| The first setting claimed wins, and other sheets lose | Their events were released, and would become dead time |
| Judge the others again | Rejected events are gone |
| **Keep the block in shares, one for each setting** | Nothing waits and nothing is lost, however the plan went wrong. Every reader has to learn of shares |

Promise 3 asks for one menu for each decision, and sheets always recorded that, so the formats of sheets, segments and raw files did not change.
The ledger's record of a block gained a list, which is empty for every other block. Counts by stream are numbered by the menu, so they are kept for each share.

The commonest case has one share: control was down, so whole blocks were judged under the change but reported, after the wipe, under the old plan.
A closed block therefore takes its setting from its sheets.

The waits for control on small sites stay. They are no longer needed for a right answer, but they keep shares rare, and a block with one menu is simpler to weight.

## What the new fault found

| Seeds | What happened | Fix |
|---|---|---|
| 1164, 2438 and six more of 20,000 | The dispatcher and another readout were wiped. The other's inquiries counted as calls from a dispatcher, so the real one never asked for its term, and the run never ended | An inquiry is not a call |
| 29475 and 141840, of 150,000 | Control had the run's end, but a copy of the plan from before its stop. Wiped readouts took the run up again, and released events that no block would hold | Control says which runs have ended, with the copy and in its orders |
| 2081503, of 500,000 more | A readout asked for a term, was wiped and rejoined. Its call then arrived, and the dispatcher stepped down for a term that nobody owned. Each waited for the other | Any follower that gets no calls asks for the term. One that has its disk asks only the dispatcher: if all 480 asked all, a dispatcher's death would cost 230,000 connections |
| 4065769, of 350,000 more | One readout had ended at a stop that the others lost, and they went on to a later one. It then took over and ended the run short of a block that the ledger had | The furthest readout ends any run, as it already did with boards |

The checker still demands one setting for each block unless two readouts' disks, or a lone one's, were lost while control was behind or long out of reach. (Without that last
condition, a planted bug that ignores control's copy went uncaught in 20,000 schedules.) In those schedules it demands one
setting for each decision, the right decision under it, and a ledger's record that agrees with the sheets.
