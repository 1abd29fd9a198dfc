# A large site took no slices back

**Found** in the site's model and the dispatcher's rig, and [left open](../taking-grants-back.md#why-not-on-a-large-site) at first.

**Cause.** With over 80 readouts, no slice was taken back from a short readout, because new attempts cost it as many messages. That does not hold for a narrow port, nor for a queue of events that are being given up.

**Fix.** Once the floor has risen, the slices that ask a slow machine for all their events are taken back, if the present step spares it and nothing else is slow. They must need four times a calm slice's time, or eight times if its processor is busy, or just once that time when beam is being lost (`planner/recall.go`).

| Case | Before | After |
|---|---|---|
| A second machine's stall meets the backlog of the first: dead time | 2.6% | Under 0.5% |
| A readout's processor falls to 15% for good: beam lost | 1.95 s | 1.05 s |
| Two or three stalls at any moment: dead time | About 7% | No measurable change |

| We also tried | Result |
|---|---|
| Taking slices back as soon as a machine is fetched last | A processor that is starved for 1.5 s left 26% unexamined, against 9% |
| The same while other machines are slow too | Continual stalls lost 10 to 11% |
| Fetching last any further machine that holds builders up | No clear gain |
| Taking back slices in two steps too | Under wrong estimates each new slice was taken back as well, and nothing was built |
| No floor for a machine that every event needs | Continual stalls left 16% unexamined in place of 25%. But one long stall still lost 14%, and rule 5 would no longer hold |
| A narrower window for that machine | That stall lost 11% in place of 16% |

The trials also showed a bug in the model. Replacing a link could abort another piece that ended at the same moment, which then never arrived.

**Tests.** `TestStarvedMachines` and `TestOpenBugAStarvedReadoutOfALargeSiteCausesDeadTimeAtFirst` have new limits for the gains, and expected failures for what is left. No real site of that size was tried.

**Cost.** Each such recall fetches about half a second of beam again.
