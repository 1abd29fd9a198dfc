# A farm that parked more slowly than it judged never tried prescales (T9)

After the loss of half of the farm, a third to a half of the beam was dead time for as long as the buffer had room. The level stayed at 0, although prescales would have carried the whole beam.

**Found by** a sweep of the dispatcher's model, in search of K35. The model's builders took 5 to 14 times as long to park an event as to fetch it. Real ones [take about nine times as long](../what-parking-costs.md).

**Cause.** Parking has a fixed price of three fetches. If it costs more, the dispatcher puts the difference down to a slower farm, and so lowers its estimate for every other step too. Parking therefore always seemed the best step, even when it delivered less than judging had.

**Fix.** If parking has fallen behind for 1.5 s, and the oldest event is 0.9 s old, the dispatcher tries the top level for a second (`parkedspeed.go`). If that carries more, parking counts for 30 s at the speed that was measured. There is no trial if the farm had judged events at under 60% of that speed.

**Tests.** `TestParkingThatIsSlowerThanJudgingGivesWayToPrescales` lost half of the beam without the fix. `TestParkingThatFallsBehindGoesOnIfJudgingIsSlowerStill` is the opposite case.

| Sites in the sweep, with 17 s of shortage each | Seconds of dead time before | Now | Sites that gained or lost over 0.3 s |
|---|---|---|---|
| 800 with 25 to 60% of the farm left | 1,695 | 747 | 196 and 1 |
| 400 with 4 to 25% left, and cheap fetching | 2,428 | 2,443 | 2 and 13 |

On real processes, two farm nodes of one core each took 5,000 events/s, and one was killed. Nothing was dead either before or after the change, in one run each, because parking carried that beam. So the bug itself has been shown only in the model.

**Cost.** A trial that fails costs up to about a second of beam, at most once in 30 s. Low-priority streams are now prescaled where all streams had dead time.

| Also tried | Result |
|---|---|
| Trusting the remembered speed of judging, with no trial | The first group lost only 546 s, but 93 sites of the second got worse. After a steep fall, the remembered speed is from the middle of that fall |
| Asking the present estimate whether a trial is worthwhile | The first group lost 889 s. That estimate is the very figure that parking spoils |
| Beginning the trial half a second sooner | The first group lost 695 s, but 29 sites of the second got worse |

**The rest of it.** If parking was far slower than judging, dead time began before the trial did. The trial now also begins when [the floor](../a-floor-under-the-ladder.md) rises while every event is being parked, unless parking has carried the beam within the last 30 s. Without that exception, a farm that only parking could carry lost 3.5 s to a needless trial. The test is `TestHalfOfTheFarmTriesPrescalesBeforeParkingLosesBeam`.
