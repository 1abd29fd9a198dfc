# The targets of the round that followed `e605018`

This is every target with its measured figure. The linked entries have the methods, the commits and the worse runs. A figure with no count is from one run. [The last record](checks/the-last-record.md#the-promises) gives each promise as held, broken or not checked: P108 is broken, P72 broke once on shared cores, and no record lost an event without a documented cause.

| Target | Aim | Measured | Verdict |
|---|---|---|---|
| **480 readouts on one machine** ([entry](where-the-time-goes-on-one-machine.md)) | | | |
| Top rate through faults | About 100,000 events/s | `52283076` passed 100,000 seven times of seven on two quiet Xeons. The final code passed two of six on one of them, whose host stole cores in most of the failures. 95,000 passed three times on one EPYC | Not shown for the final code |
| The same, as a share of the last release on `reference.yaml` | 75% | 70% on that EPYC, and 50% or less on the Xeon | Missed |
| The same between namespaces | Within 15% | No fill of three passed, at 55,000 to 77,000 on busy hosts | Missed |
| CPU-s/GB of the nodes; the generator | 1.5; 0.35 | Xeons 1.4 to 1.6; 0.30 to 0.33. EPYC 1.7 to 2.0; 0.31 to 0.38. These are of fills with faults | Met for the generator |
| The scenarios with eight readouts or fewer | None slower | The same rates pass and fail, in one pair each. Worst residence is 31 to 172 ms higher | Met in rate |
| A mean board; a builder | No loss; 22,000 | No loss at twice the mean; passed | Met, once each |
| `plan` | Within 25% | 14% on the EPYC, to which it was fitted. The Xeon carries 30 to 40% more | Missed |
| **The brief's test** ([entry](where-the-time-goes.md)) | Five fills of five at 200,000 | None of 13 fills, at 60,000 to 200,000 | Missed |
| A typical event's time there | Twice the limit | 4.2 times at 200,000, and 1.9 at 60,000 | Missed |
| **Faults at the peak** ([entry](a-site-with-slow-slices.md)). The first three rows are from before the last changes to the planner | | | |
| The dispatcher killed; hung | 450; 650 ms | 463, 339, 364; 387, 414, 368 | Missed once by 13 ms; met |
| A readout's pauses; 1% of packets lost | Nothing shed, 800 ms | Nothing shed, and 524 ms at the worst, three times each. The model of kernels before 6.15 passes 800 ms in 5 seeds of 40 | Met on new kernels |
| `fan-in-faults.yaml` at 25,000 | 650 ms | 493 | Met once |
| Its top rate, as a share of that with no faults | 85% | 95,000, against 100,000 to 110,000 on other EPYCs | Not shown on one machine |
| 130% of the top rate | No dead time | None in one real fill, and 7.7% in the model | Not shown |
| Shedding after a shortage | 3 s, ten times of ten | Six of six, before the last changes; up to 1.3 s in the model | Not shown |
| 2,000 modelled builders, killed; hung | 500; 650 ms | 149; 298 | Met |
| Overload and incast | No worse | No dead time in 18 fills with steep shortages, where the earlier program had some. Both miss `slow-ports`' 2 s on shared cores. Incast was not run again | Partly shown |
| A planner that fits on a page | | 3,400 lines | Missed |
| **Summaries** ([entry](keeping-summaries.md)) | | | |
| Real muons' bytes; added cost | 2%; 10% | 0.19%; 1.7% | Met |
| Export, rows/s | A million | ROOT 1.03 to 1.11 million. Parquet 0.57 on three cores, and 1.24 to 1.28 on eight | Met, for Parquet on eight cores |
| A general compressor | | Measured, and not built | Cut |
| **Histograms and the alarm** ([entry](live-histograms.md), [entry](contents-alarm.md)) | | | |
| A halved gain is named | 30 s | 11 to 17 s, but a quiet board takes minutes | Met for busy boards |
| Alarms in 20 healthy fills | None | None, at low rates and before the alarm's last change; none in two fills after it | Met |
| 200 histograms: the farm; control | 3%; half a core | 3.3% with a sample of 1 in 100; 0.40 | Missed; met |
| The live tap, and exact histograms | | Not built | Cut |
| **Size** ([entry](size-and-words.md)) | | | |
| CI | 15 minutes | 17.6 to 22 | Missed |
| The manual | 45,000 words | 61,000 | Missed |
| Comments that a new reader explains | 18 of 20 | 18, as marked by that reader | Met |
| The ledger in packages of under 10,000 lines | | 13 packages, which export 1,320 names to each other | Met |
| **Production** ([entry](production-fill.md)) | | | |
| A production fill at 70% of the top rate of `reference.yaml` | Three of three | Two of two at 90,000 on an EPYC, where 70% is 95,000. On the Xeon, where it is 140,000, see the entry | Missed |
| [An hour's fill](an-hours-fill.md) | All levels off | It passed. A mover's memory grows by 12 KB a block | Missed for the mover |
| An upgrade with a backlog; installing from an archive and from a git URL | | All passed, twice | Met |
