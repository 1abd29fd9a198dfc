# Old slices waited for slow builders

**Found** in [the brief's test on many machines](../whose-tail.md#what-the-limits-showed). After a change of dispatcher, slices that were 250 to 550 ms old went to starved builders, and ended at up to 1,486 ms.

**Causes.** No rule for hedges looked at the events' age before 1.5 s. Only retries went to the quickest builder. A successor knew no builder's pace.

**Fix.** A builder that fetches at under three quarters of the usual speed gets a forecast for each slice. The slice is hedged if it would end at an age of over 0.75 s, and a hedge would end sooner (`falter.go`). Events that have waited for 0.25 s go to the quickest builder. A successor takes each builder's pace from the results that it hands over.

The figures are the mean and the highest of the worst residences in the site's model, in milliseconds, over 8 to 16 seeds. One seed's figure moves by 200 ms with any change.

| Design | Builders are starved after the handover | Twelve were slow before it |
|---|---|---|
| Before | 1,026; 1,225 | 942; 1,080 |
| The forecast alone | 846; 1,009 | 871; 969 |
| All three, as kept | 866; 1,083 | 896; 1,025 |
| Hedging from 0.64 s on | 924; 1,281 | 895; 1,038 |
| Hedging from 0.84 s on | 922; 1,109 | 903; 1,015 |
| Also hedging a long write or stage one by age | 962; 1,312 | 909; 1,040 |
| No such hedge while many builders wait for one readout | 977; 1,275 | 857; 904 |

So the forecast brings the gain, and that of the other two changes is within the noise here. The first forecast counted a stuttering readout's wait as the builder's work, and its hedges made that case shed. It now uses a calm slice's time. Old slices first went to the quickest builder while slices queued too, which doubled the dead time of two overlapping stalls.

**Tests.** `TestStarvedBuildersAfterAHandover` now has a limit of 1.1 s, and `TestBuildersThatWereSlowBeforeAHandover` is new. The first still misses its target of 850 ms, mostly when a builder slows after its fetch. Both are weak guards. Over 24 seeds, the tester of the limits saw the first pass 1 s in 9 (12 before the fix) and 1.1 s in 3, and the second pass 1 s in 3 (6 before). Nothing was run on many machines.

**Cost.** The calm sites of the model waste as many bytes as before. The fan-in site with faults wastes 5% more, which is 19 ms of beam in 18 s at 85% of its top rate.

**A probable regression, not traced.** The tester of the limits slowed two of six builders' ports at a change of dispatcher, which left the farm 7% to spare for 2.5 s. The site shed in 11 of 20 handovers (2,456 events unexamined), and the earlier program in 4 of 20 (1,235). Neither had dead time, and with ports a sixth wider neither shed. The suspects are the forecast's hedges, which take no account of the farm's room until it is short, and the inherited paces. It was [traced and mended later](a-successor-left-builders-idle.md), when the mean over 24 seeds got a test too.

The rejected designs are in the commits "Try designs for starved builders and readouts, behind switches" and "Try variants of the hedge by age and of the recall, behind switches".
