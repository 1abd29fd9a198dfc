# A recovered readout stayed fetched last (H9)

**Found by** [the fills on a large site](../twice-the-rate.md), where it lasted for tens of seconds.

**Cause.** The probe compares whole slices' waits with the least wait that other slices have ever had in a round. That figure could only fall. Once the network's delay had grown by more than the 31 ms that the probe tolerates, probes failed however fast the readout was.

**Fix.** When even the shortest probe fails, the next round has no whole slices, and measures the usual wait afresh.

**Test.** `TestARecoveredReadoutIsNotHeldToTheWaitsOfAQuieterNetwork`. In the dispatcher's model, the readout was still fetched last after 30 s, and is now taken back after 6.6 s.

**Wrong guess.** Scatter alone does not do it. With random delays at every machine, of 10 to 55 ms in the mean, the old probe never took over 5.2 s.

**Cost.** A readout that fails the shortest probe is tried one round later.

**Not shown.** No large site was available, so this may not be the only cause there.
