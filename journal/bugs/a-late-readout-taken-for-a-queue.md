# A readout that only answered late was given less and less

**Found by** the testers of the third release (B17), with `faults/overload/delay/stalling_readout.sh` (in commit `f2fe9f4`). A trace showed the slices in flight fall from 54 to 10 while their wait stayed the same.
On the rig, a readout that answered 0.6 s late cost nearly all of the beam. One that was 0.3 s late did no harm until a passing shortage began the two steps, and then cost half of the beam for good.

**Cause.** Half a second of a readout's measured capacity was allowed in flight. If the wait was longer than that, less was delivered, so less was measured, and less allowed. Two steps wait twice, which the rig had left out.

**Fix.** A queue's wait grows with the work in flight, and a delay's does not. Whenever that work has changed by a quarter, the dispatcher works out the wait that would be left with none (`internal/dispatch/delay.go`).
That time is allowed on top, and is not counted as backlog. A machine whose processor shows that it queues gets no such allowance.

**Tests.** `delay_test.go` in `internal/dispatch`.

**What failed.** The first estimate used the bytes of all boards, and compared only after a change by half. It took the queue at a first-step port for a delay, and nothing was built.

**Still open.** With a short farm as well, a delay of 0.4 s costs 0.7 s of beam as the two steps begin, and one of 0.6 s costs 3 s while the shortage lasts. The site now recovers from both.
A trace shows two causes. The builders' busy time is discounted by their wait, so a farm at 0.6 of the beam was taken to carry it for 1.5 s. By then events were 1.4 s old, and two steps added a second delay.
Holding a shorter backlog where there is a delay cut the lasting loss at 0.6 s by half or more, but left the first loss and made some runs at 0.4 s worse. It was not kept.
`nearlimit_test.go` has this as an expected failure, and also a port that slows by 28% a second for 8 s. Its queue is taken for a delay, and about 2 s of beam are lost.

**The script** needs idle cores. On four, the stalled readout must share its 40 ms with fifty other processes, is really short, and still has dead time: 17,972 events against 35,199, in one run each.
With that process first in line for a core, nothing was dead or shed, and 455 events were spilled, which the script also forbids. At 5,000 events/s it then passed, before the change too.

**Cost.** A port whose speed changes threefold every 0.4 s, that reports no load and that no level relieves, can be mistaken for a delay. On the rig it then loses up to a fifth more.
