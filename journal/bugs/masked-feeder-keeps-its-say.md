# A masked feeder kept its say in its readout

**Found by** the tester of the feeders. Beside a healthy feeder, a masked one's lagging counter left events in no run (`masked_feeder_sets_the_ids.py`), its noise was dead time for all (`masked_ring_causes_dead_time.py`), and its death made a jump of the counter hold up the run's end (`jump_beside_a_masked_feeder.py`).

**Cause.** Masks never reached the merger. Only a wholly masked readout lost its say.

**Fix.** The merger knows which lanes are masked from its head on. Their marks count only if no other lane has one, and what they skip or lack decides nothing. That alone still left 39 events of dead time, since the noisy ring's fill counted as the readout's. So a masked lane that crowds its ring has its packets freed at once.

**Tests.** `TestAMaskedLaneHasNoSayInIDsOrDeadTime`, `TestOnlyTheNoiseOfAMaskedLaneIsDropped`.

**What went wrong.** A healthy masked ring passed for noisy after a restart of its readout. An unmask while that readout was cut off then cost 1,314 events, as the tester of these fixes showed (`unmask_in_a_cut.py`).
Nothing is now dropped while no dispatcher has lately called, and the second test has that case.

**Cost.** If a readout hears of an unmask late, or the dispatcher of a mask, the events between lack a noisy lane's boards and are `incomplete`. A masked lane is still waited for, as before.
