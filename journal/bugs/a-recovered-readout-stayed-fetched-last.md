# A recovered readout stayed fetched last

**Found** in [the brief's test on many machines](../where-the-time-goes.md). The set of boards that were fetched last only grew, from 8 to 44, and 79 to 85% of the events were partly built.

**Cause.** One probe tested all those machines together. It failed while any of them was slow, and began again whenever any other machine held the builders up. Its rounds also ended after half a second, when on such a site only the slices that had met no queue were back, so a machine that was still slow could pass.

**Fix.** Each machine has its own probe, whose slices still fetch the others last. A round waits for three quarters of its slices. The first stretch is longer where calm slices are slow.

A first version ignored the other machines altogether. A slow one then passed while another throttled the site, and that caused dead time. Such a round is now repeated.

**Test.** `TestStarvedMachines/one_recovers_while_another_stays_slow` in `internal/harness/sitemodel`.

**Cost.** Slices of one moment now differ in which boards they fetch last. [Under continual stalls](../riding-out-a-stall.md) most events are still partly built.
