# Unknown is not unfed

## The problem

A readout with no feeder ends a stopped fill after a while, because boards often stay off after a power cut. Five bugs made that guess lose events which a feeder still had. In the worst, a tester's script lost all 2,800 events of a run.

| Case | What was inferred |
|---|---|
| The fed readouts restart during the wait | A readout with no fragment past its saved mark is unfed |
| The waiting readout is cut off | Readouts that its own dispatcher cannot hear are unfed |
| A new dispatcher takes over a tail, with no spill | Events that are already old have waited long enough |
| A readout is masked after its fill | Its feeder will not return |
| Feeders return after the run was cut short | Marked events have been taken |

## The rule

A readout is unfed only once it has said so, and it keeps that on its disk. Until then the others wait, and so they do while it is unheard. A readout keeps the dispatcher's word that it is awaited until a dispatcher that has heard from all withdraws it.

Each 30 s for returning feeders counts from when this dispatcher learnt of the events. A takeover can so make a wait longer, but never shorter.

The rule stops no sound site, since a fill could not end without an unheard readout anyway. After a power cut, a readout with no mark now ends 5 s after the others have given up, or at once if it has waited its own 30 s.

**Wrong guess.** We first let every late fill wait 30 s for a readout that was masked afterwards. An older test showed that this holds up the tail of a late stop beside a dead readout, for nothing. We then took "cut short" from the readouts' stop blocks, but a readout that hears of a stop late has its own. Control now says whether the fill was cut short.

## Asking again

The events that were marked and not yet built die with the readouts' memory. An unfed end builds them as dead time, and releases them.

| Option | Outcome |
|---|---|
| End at the rewound head, and put those events in the tail | Rejected on paper. The ledger may have their blocks already, and they need a decision if no feeder returns |
| Ask again from the first unreleased ID | Built, in the commit "Ask returning feeders again for the events that were built without them". Seed 1843 failed: an event that one readout had spilled and released was granted again, with nothing left of it |
| **Ask again for the IDs that every readout lacked** | Built. Those are dead time, which a result can fill, and no feeder was told to drop them |

Each readout saves the IDs that it lacked when it gave up. The dispatcher reports their intersection with the fill's end, and control passes it on in the late fill. The readouts take back those releases and rewind, as after a restart.

In `TestWhatFeedersBringAfterTheFillHasEndedWithoutThemIsInItsTail`, 10 of 24 seeds had from 1 to 14 such events as dead time. Now none has any.

**Cost.** This needs site version 3. An event that only some readouts had spilled is decided as `incomplete` at the unfed end, and stays so.
