# With most of the farm dead, a host kept taking the dispatcher's duty and losing it

Each attempt filled the buffer and cost up to 4 s of beam, though a prescale level could carry it.

**Found by** the case `short_farm.py cpu`, which passes at the third release. With five of six farm nodes killed it lost 5% of the beam on an idle machine.

**Causes.**

1. A host takes the duty back from any readout. But when both lack over a quarter of the farm, the readouts follow the readout. So the host won the builders for its trial and then had to yield, after 5, 10 and 20 s and so on.
2. A new dispatcher took the buffer for empty until its first result. It has no typical time yet either, so it called every slow slice a straggler and had it parked unjudged.

**Fixes.**

1. A host leaves the duty with a readout that lacks part of the farm. Builders that live and only cannot reach that readout can build nothing until it is masked or absent.
   That moves it back in line, so they ask the next readout, which takes over and then gives way to a host (`faults/found/record2/cut_off_builders_get_no_work.py`, in commit `f2fe9f4`).
2. A builder whose last slice was prescaled a moment ago also vouches for the buffer's fill.

**Tests.** `TestAHostLeavesTheDutyWithAReadoutWhileMuchOfTheFarmIsDown` and `TestADispatcherThatTakesOverUnderOverloadParksNothingInAFullBuffer`. Both were seen to fail.

The case had [more causes](parking-uses-up-the-buffer.md).

**Cost.** A readout goes on dispatching for as long as a quarter of the farm is down and not retired.

**Wrong guesses.** A crowded machine, and then a stalling disk. The gaps in a trace of the ladder came every 5 s, and were the other dispatcher's turns.
