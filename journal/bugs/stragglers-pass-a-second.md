# Residence passed a second among hung and limping farm nodes

**Found by** a rerun of the cases that passed at the third release. The scenario has 12 farm nodes at 4,000 events/s, with 2 ms in stage one and trains of events that cost 50 times that. One node after another hangs for 6 s, and two run at a fifth of their speed from 20 s on.
The worst residence was 1,090 ms at `4bd0615` and 1,168 ms at `c5f8e3b2`, against a limit of 1 s. Nothing was lost.

**Cause.** A slice was excused for as long as its stage one advanced, up to the time at which it would be cut short. So a node that hung or limped in stage one held its slice for over 0.5 s, and the hedge then met the same costly events. The rig showed that when a quarter of a busy farm slows to an eighth. The two real fills had no trace, so we infer that they had this cause.

**What failed.** In a sweep of the rig, 24 sites passed 1 s. Allowing hedges while the beam waits for the farm left 24 or 25, and never excusing stage one left 21, with more dead time at some.

**Fix.** [A builder that falters](../a-faltering-builder.md) gets its slices hedged early, as long as most builders are sound.

**Test.** `TestNodesThatLimpInStageOneKeepResidenceUnderASecond`, and the model's case of twelve nodes that limp.
