# A restarted driver took a stepped clock

A driver that restarted after a step of its machine's clock took a beam time that was out by the whole step. After a step back it wrote nothing until its clock had reached the fill's start again.

**Found by** reading the code. It was in the README's list of issues without tests.

**Cause.** Both libraries date a fill once, by the wall clock at their first welcome. A new process has no earlier dating.

**Fix.** The readout already knows the beam time by clocks that no step moves, and now puts it in the welcome's JSON as `beam_time_ns`. It made that reading between the feeder's hello and the welcome's arrival. If the feeder's wall clock puts it outside that interval, the libraries go by the reading. So a welcome that was only held up moves no sound clock.

**Tests.** `TestARestartedDriverTakesTheSitesBeamTimeAfterAStepOfItsClock`, and the check `restart` in `feeder/testdata/header.c`.

**Cost.** One optional key. A driver gets the fix when it is compiled again. Steps under 0.1 s, or under 1 s over TCP, are not corrected.

**Rejected on paper.** Moving `Run.Start` as well would change the fragments' times in a driver that subtracts it from a timing system's stamps.
